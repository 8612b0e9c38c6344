package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.server.config.Pools;
import dev.pawl.server.http.connection.ConnectionTable;
import dev.pawl.server.http.connection.HttpConnection;
import dev.pawl.server.http.connection.HttpDate;
import dev.pawl.server.rendering.Row;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response, on the connection's virtual thread. The body is read only when a
 * handler asks for it, so an unauthenticated request takes no memory for one.
 */
final class Exchange implements AutoCloseable {
  static final int MAX_BODY_BYTES = Pools.MAX_HTTP_BODY_BYTES;

  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Each write has its own timeout, so a slow reader only has to make progress. */
  private static final int MAX_WRITE_BYTES = 64 << 10;

  private static final int CHUNK_BYTES = 64 << 10;

  /** The scheme and authority of a target, which a server must accept (RFC 9112, section 3.2.2). */
  private static final Pattern ABSOLUTE_FORM_PREFIX = Pattern.compile("^(?i)https?://[^/?#]+/?");

  private final HttpConnection connection;
  private final ConnectionTable connections;
  private final Pool bodyBytes;
  private final HttpRequest request;

  /** Yields one character for each byte, since Netty's own UTF-8 decoding replaces invalid ones. */
  private final QueryStringDecoder uri;

  private final Map<String, String> queryParameters = new HashMap<>();
  private Map<String, String> pathParameters = Map.of();
  private @Nullable Principal principal;
  private BooleanSupplier isTokenValid = () -> false;
  private byte @Nullable [] hashedBody;
  private long heldBodyBytes;
  private boolean isAwaitingContinue;
  private boolean isBodyRead;
  private boolean hasFailedSteps;
  private boolean isBodyBroken;
  private boolean isReusable;
  private boolean isStreaming;

  /** Waits for the connection's next request. */
  Exchange(HttpConnection connection, ConnectionTable connections, Pool bodyBytes)
      throws IOException {
    this.connection = connection;
    this.connections = connections;
    this.bodyBytes = bodyBytes;
    request = connection.readHead(System.nanoTime() + READ_TIMEOUT_NANOS);
    String target = request.uri();
    uri =
        new QueryStringDecoder(
            target.startsWith("/")
                ? target
                : ABSOLUTE_FORM_PREFIX.matcher(target).replaceFirst("/"),
            ISO_8859_1);
    isAwaitingContinue = HttpUtil.is100ContinueExpected(request);
    isReusable = HttpUtil.isKeepAlive(request) && request.decoderResult().isSuccess();
  }

  /** Counts this request toward its tenant's share of the node until {@link #close}, or throws. */
  void admit(Principal caller) throws IOException {
    connections.startRequest(connection, caller.tenantId());
    principal = caller;
  }

  /** An event stream waits for a slow reader for as long as {@code isTokenValid} holds. */
  void setTokenCheck(BooleanSupplier isTokenValid) {
    this.isTokenValid = isTokenValid;
  }

  /** Returns the caller of an admitted request. */
  Principal getPrincipal() {
    return requireNonNull(principal);
  }

  String getMethod() {
    return request.method().name();
  }

  /** The codec drops the body of the response to such a request. */
  boolean isHead() {
    return request.method().equals(HttpMethod.HEAD);
  }

  /**
   * Decodes the URL and returns the segments of its path, or throws if the request is malformed.
   */
  List<String> parsePath() {
    if (request.decoderResult().isFailure()) {
      throw Problems.createInvalidArgument(
          "malformed request: " + request.decoderResult().cause().getMessage());
    }
    for (int index = 0; index < request.uri().length(); index++) {
      if (request.uri().charAt(index) > '~') {
        throw Problems.createInvalidArgument(
            "the URL must percent-encode characters outside ASCII");
      }
    }
    try {
      uri.parameters().forEach(this::addQueryParameter);
      String[] segments = uri.rawPath().split("/", -1);
      for (int index = 0; index < segments.length; index++) {
        if (segments[index].indexOf('%') >= 0) {
          String escaped = segments[index].replace("+", "%2B");
          segments[index] = decodeUtf8(QueryStringDecoder.decodeComponent(escaped, ISO_8859_1));
        }
      }
      return List.of(segments);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw Problems.createInvalidArgument("malformed URL: " + e.getMessage());
    }
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }

  String getPathParameter(String name) {
    return requireNonNull(pathParameters.get(name));
  }

  @Nullable String findPathParameter(String name) {
    return pathParameters.get(name);
  }

  Set<String> getQueryParameterNames() {
    return queryParameters.keySet();
  }

  @Nullable String findQueryParameter(String name) {
    return queryParameters.get(name);
  }

  int getPositiveParameter(String name, int defaultValue) {
    String value = findQueryParameter(name);
    if (value != null && !value.matches("[1-9][0-9]{0,8}")) {
      throw Problems.createInvalidArgument(
          name + " is '" + value + "', but must be a positive integer");
    }
    return value == null ? defaultValue : Integer.parseInt(value);
  }

  boolean getBooleanParameter(String name, boolean defaultValue) {
    return switch (findQueryParameter(name)) {
      case null -> defaultValue;
      case "true" -> true;
      case "false" -> false;
      default -> throw Problems.createInvalidArgument(name + " must be true or false");
    };
  }

  /** Returns the value of a header, or throws if the request has different ones. */
  @Nullable String findHeader(String name) {
    List<String> values = request.headers().getAll(name);
    return values.isEmpty() ? null : getOnlyValue(values, "the header " + name);
  }

  /** Notes that the response reports failures, so that a repeat must not report a success. */
  void markFailedSteps() {
    hasFailedSteps = true;
  }

  boolean hasFailedSteps() {
    return hasFailedSteps;
  }

  boolean hasHeader(String name) {
    return request.headers().contains(name);
  }

  /** Throws if a header declares that the body is encoded, or is only a part of its content. */
  void requirePlainBody() {
    requireOnlyValue("Content-Encoding", "identity");
    requireOnlyValue("Transfer-Encoding", "chunked");
    if (hasHeader("Content-Range")) {
      throw Problems.createInvalidArgument(
          "the header Content-Range is not supported; send the whole body in one request");
    }
  }

  private void requireOnlyValue(String name, String supportedValue) {
    for (String value : request.headers().getAll(name)) {
      if (!value.isEmpty() && !value.equalsIgnoreCase(supportedValue)) {
        throw Problems.createInvalidArgument(
            "the header %s is '%s', but only '%s' is supported; send the body uncompressed"
                .formatted(name, value, supportedValue));
      }
    }
  }

  /** Returns whether the body has any byte. For a request whose body will not be read. */
  boolean hasBody() throws IOException {
    if (!HttpUtil.isTransferEncodingChunked(request)) {
      return HttpUtil.getContentLength(request, 0L) > 0;
    }
    return isAwaitingContinue || readChunk(System.nanoTime() + READ_TIMEOUT_NANOS).length > 0;
  }

  /** Hashes the method, the URL and the body, which {@link #readBody} still returns afterwards. */
  byte[] computeDigest() throws IOException {
    hashedBody = readBody();
    MessageDigest digest = Sha256.createDigest();
    digest.update((getMethod() + " " + uri.uri() + "\n").getBytes(ISO_8859_1));
    return digest.digest(hashedBody);
  }

  /**
   * Reads the whole body, however slowly it comes, and reserves memory for it until {@link #close}.
   */
  byte[] readBody() throws IOException {
    if (hashedBody != null) {
      return hashedBody;
    }
    reserveBody(HttpUtil.getContentLength(request, 0L));
    if (isAwaitingContinue) {
      isAwaitingContinue = false;
      connection.write(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream((int) heldBodyBytes);
    while (!isBodyRead) {
      byte[] bytes = readBodyPart(body.size());
      reserveBody(body.size() + (long) bytes.length);
      body.writeBytes(bytes);
    }
    return body.toByteArray();
  }

  /** Raises the reserved memory to {@code sizeBytes}, for what a small body was parsed into. */
  void reserveMemory(long sizeBytes) {
    reserveBody(Math.min(sizeBytes, MAX_BODY_BYTES));
  }

  void respond(FullHttpResponse response) throws IOException {
    if (!response.status().equals(HttpResponseStatus.NO_CONTENT)) {
      HttpUtil.setContentLength(response, response.content().readableBytes());
    }
    ByteBuf body = response.content();
    if (body.readableBytes() <= MAX_WRITE_BYTES) {
      connection.startWrite(addCommonHeaders(response));
      return;
    }
    writeHead(
        new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
    while (body.isReadable()) {
      connection.write(
          new DefaultHttpContent(
              body.readRetainedSlice(Math.min(body.readableBytes(), MAX_WRITE_BYTES))));
    }
    connection.write(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  /** Writes {@code body} as it is encoded, so that its text is never in memory as a whole. */
  void respondInChunks(Row body) throws IOException {
    writeChunkedHead(
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK), "application/json");
    Responses.writeJson(
        body,
        new BufferedOutputStream(
            new OutputStream() {
              @Override
              public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
              }

              @Override
              public void write(byte[] bytes, int offset, int length) throws IOException {
                connection.write(
                    new DefaultHttpContent(Unpooled.copiedBuffer(bytes, offset, length)));
              }
            },
            CHUNK_BYTES));
    connection.write(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  private void writeChunkedHead(HttpResponse head, String contentType) throws IOException {
    head.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    // Proxies often speak HTTP/1.0, which has no chunks: closing the connection ends the body.
    boolean isChunked = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    isReusable &= isChunked && !isHead();
    HttpUtil.setTransferEncodingChunked(head, isChunked);
    writeHead(head);
    if (isHead()) {
      throw new EOFException("the response to HEAD is complete");
    }
  }

  /** Sends the next part of an event stream, and before the first part the response's head. */
  void writeEvents(byte[] events) throws IOException {
    if (!isStreaming) {
      isStreaming = true;
      connection.startStreaming();
      HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      // Otherwise nginx holds events back until its buffer is full.
      head.headers().set("x-accel-buffering", "no");
      writeChunkedHead(head, "text/event-stream");
    }
    connection.write(new DefaultHttpContent(Unpooled.wrappedBuffer(events)), isTokenValid);
  }

  void writeEvents(String events) throws IOException {
    writeEvents(events.getBytes(UTF_8));
  }

  boolean isStreaming() {
    return isStreaming;
  }

  boolean isConnected() {
    return connection.isOpen();
  }

  /**
   * Ends the response, and discards an unread body: closing a socket with unread bytes would reset
   * it before the client has read the response.
   *
   * @return whether the connection can carry another request
   */
  boolean finishRequest() throws IOException {
    close();
    if (isStreaming) {
      connection.write(LastHttpContent.EMPTY_LAST_CONTENT, isTokenValid);
    }
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT_NANOS;
    while (!isBodyRead
        && !isBodyBroken
        && !isAwaitingContinue
        && System.nanoTime() - deadlineNanos < 0) {
      readChunk(deadlineNanos);
    }
    return isReusable && isBodyRead;
  }

  @Override
  public void close() {
    if (principal != null) {
      bodyBytes.release(principal.tenantId(), heldBodyBytes);
      connections.endRequest(connection, principal.tenantId());
      principal = null;
    }
  }

  private void addQueryParameter(String rawName, List<String> rawValues) {
    String name = decodeUtf8(rawName);
    queryParameters.put(
        name, decodeUtf8(getOnlyValue(rawValues, "the query parameter '" + name + "'")));
  }

  private static String getOnlyValue(List<String> values, String description) {
    if (values.size() > 1 && values.stream().distinct().count() > 1) {
      throw Problems.createInvalidArgument(description + " has several values");
    }
    return values.getFirst();
  }

  private static String decodeUtf8(String rawText) {
    return WireReader.decodeUtf8(rawText.getBytes(ISO_8859_1), 0, rawText.length());
  }

  private byte[] readBodyPart(int receivedBytes) {
    try {
      return readChunk(System.nanoTime() + READ_TIMEOUT_NANOS);
    } catch (IOException e) {
      isBodyBroken = true;
      isReusable = false;
      // A timeout is the network's fault, so the client should retry.
      throw new PawlException(
          e instanceof SocketTimeoutException ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_ARGUMENT,
          "the request had no effect, because after %d bytes %s"
              .formatted(receivedBytes, e.getMessage()));
    }
  }

  private byte[] readChunk(long deadlineNanos) throws IOException {
    HttpConnection.Chunk chunk = connection.readChunk(deadlineNanos);
    isBodyRead = chunk.isLast();
    return chunk.bytes();
  }

  private void writeHead(HttpResponse response) throws IOException {
    connection.write(addCommonHeaders(response), () -> isStreaming && isTokenValid.getAsBoolean());
  }

  private HttpResponse addCommonHeaders(HttpResponse response) {
    isReusable &= !isAwaitingContinue;
    response.headers().set(HttpHeaderNames.CONNECTION, isReusable ? "keep-alive" : "close");
    response
        .headers()
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.DATE, HttpDate.formatNow())
        .set("x-content-type-options", "nosniff");
    return response;
  }

  /** Raises the reserved memory to {@code sizeBytes}, or throws. */
  private void reserveBody(long sizeBytes) {
    if (sizeBytes > MAX_BODY_BYTES) {
      throw new PawlException(
          ErrorCode.TOO_LARGE, "the body exceeds the limit of " + MAX_BODY_BYTES + " bytes");
    }
    if (sizeBytes > heldBodyBytes) {
      bodyBytes.acquire(getPrincipal().tenantId(), sizeBytes - heldBodyBytes);
      heldBodyBytes = sizeBytes;
    }
  }
}
