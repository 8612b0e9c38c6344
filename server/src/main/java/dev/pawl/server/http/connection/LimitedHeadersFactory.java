package dev.pawl.server.http.connection;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the count of headers. Netty limits only their bytes, and a short one takes 30 times that.
 */
public record LimitedHeadersFactory(DefaultHttpHeadersFactory delegate)
    implements HttpHeadersFactory {
  public static final int MAX_HEADER_COUNT = 100;

  @Override
  public HttpHeaders newHeaders() {
    AtomicInteger headerCount = new AtomicInteger();
    return delegate
        .withNameValidator(
            name -> {
              if (headerCount.incrementAndGet() > MAX_HEADER_COUNT) {
                throw new TooLongHttpHeaderException(
                    "it has more than " + MAX_HEADER_COUNT + " headers");
              }
              delegate.getNameValidator().validateName(name);
            })
        .newHeaders();
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
