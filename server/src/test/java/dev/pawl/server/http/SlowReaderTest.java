package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An event stream whose writes complete only when the test says so. */
@Timeout(60)
class SlowReaderTest {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
  private final BlockingQueue<ChannelPromise> pendingWrites = new LinkedBlockingQueue<>();
  private Exchange exchange;

  @BeforeEach
  void startRequest() throws IOException {
    Channel channel = new LocalChannel();
    loops.register(channel).syncUninterruptibly();
    HttpConnection connection = new HttpConnection(channel, Duration.ofMillis(5));
    channel.pipeline().addLast(new StalledWriter(), connection);
    channel
        .pipeline()
        .fireChannelRead(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
    exchange = new Exchange(connection, new ConnectionTable(), new SharedLimit("bytes", 1));
  }

  @AfterEach
  void stopLoop() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void eventsAndTheEndOfTheStreamOutlastTheWriteTimeout() throws IOException {
    AtomicInteger timeoutCount = new AtomicInteger();
    exchange.setTokenCheck(
        () -> {
          if (timeoutCount.incrementAndGet() > 3 && !pendingWrites.isEmpty()) {
            pendingWrites.remove().setSuccess();
          }
          return true;
        });

    exchange.writeEvents("data: 1\n\n");

    assertThat(exchange.finishRequest()).isTrue();
    assertThat(timeoutCount).hasValueGreaterThan(4);
  }

  @Test
  void stalledStreamEndsOnceItsTokenIsRevoked() {
    exchange.setTokenCheck(() -> false);

    assertThatIOException().isThrownBy(() -> exchange.writeEvents("data: 1\n\n"));
  }

  private final class StalledWriter extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (message instanceof HttpResponse) {
        promise.setSuccess();
      } else {
        pendingWrites.add(promise);
      }
    }

    @Override
    public void flush(ChannelHandlerContext context) {}

    @Override
    public void read(ChannelHandlerContext context) {}
  }
}
