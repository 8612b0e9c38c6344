package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.server.rendering.Row;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;

/** Creates complete responses. */
final class Responses {
  private static final JsonFactory JSON = new JsonFactory();

  private Responses() {}

  static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  static FullHttpResponse createJson(JsonNode body) {
    return createText(HttpResponseStatus.OK, "application/json", body + "\n");
  }

  static FullHttpResponse createJson(Row body) throws IOException {
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    writeJson(body, bytes);
    return createResponse(HttpResponseStatus.OK, "application/json", bytes.toByteArray());
  }

  /** Closes {@code output}. */
  static void writeJson(Row body, OutputStream output) throws IOException {
    try (JsonGenerator generator = JSON.createGenerator(new OutputStreamWriter(output, UTF_8))) {
      body.writeJson(generator);
      generator.writeRaw('\n');
    }
  }

  static FullHttpResponse createEmpty() {
    return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
  }

  static FullHttpResponse createText(HttpResponseStatus status, String contentType, String body) {
    return createResponse(status, contentType, body.getBytes(UTF_8));
  }

  static FullHttpResponse createBinary(byte[] body) {
    return createResponse(HttpResponseStatus.OK, "application/octet-stream", body);
  }

  private static FullHttpResponse createResponse(
      HttpResponseStatus status, String contentType, byte[] body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    return response;
  }
}
