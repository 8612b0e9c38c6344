package dev.pawl.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.multipart.DefaultHttpDataFactory;
import io.netty.handler.codec.http.multipart.HttpData;
import io.netty.handler.codec.http.multipart.HttpPostMultipartRequestDecoder;
import io.netty.handler.codec.http.multipart.InterfaceHttpData;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The body of a deploy or a backtest: a module alone, or a form with a module and its
 * configuration.
 *
 * @param config null to keep the module's configuration
 */
record ModuleUpload(byte[] binary, byte @Nullable [] config) {
  private static final Set<String> PART_NAMES = Set.of("module", "config");
  private static final Pattern BOUNDARY = Pattern.compile("(?i)boundary=\"?([^\";]{1,70})");
  private static final Pattern ENCODING_HEADER =
      Pattern.compile("(?im)^content-(transfer-)?encoding: *+(?!7bit|8bit|binary|identity).{1,40}");

  private static final String EXPECTED_FORM =
      "a multipart body must be a complete form with one part named module, and at most one named config";

  static ModuleUpload read(Exchange exchange) throws IOException {
    return parse(exchange.findHeader(HttpHeaderNames.CONTENT_TYPE.toString()), exchange.readBody());
  }

  static ModuleUpload parse(@Nullable String contentType, byte[] body) throws IOException {
    if (contentType == null || !contentType.toLowerCase(Locale.ROOT).startsWith("multipart/")) {
      return new ModuleUpload(body, null);
    }
    Map<String, byte[]> partsByName;
    try {
      partsByName = decodeParts(contentType, body);
    } catch (DecoderException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw Problems.createInvalidArgument(EXPECTED_FORM);
    }
    byte[] binary = partsByName.get("module");
    if (binary == null) {
      throw Problems.createInvalidArgument(EXPECTED_FORM);
    }
    return new ModuleUpload(binary, partsByName.get("config"));
  }

  private static Map<String, byte[]> decodeParts(String contentType, byte[] body)
      throws IOException {
    long expectedCount = countPlainParts(contentType, body);
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, "/", Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    var decoder = new HttpPostMultipartRequestDecoder(new DefaultHttpDataFactory(false), request);
    try {
      Map<String, byte[]> partsByName = new HashMap<>();
      for (InterfaceHttpData part : decoder.getBodyHttpDatas()) {
        if (!PART_NAMES.contains(part.getName())
            || partsByName.put(part.getName(), ((HttpData) part).get()) != null) {
          throw Problems.createInvalidArgument(EXPECTED_FORM);
        }
      }
      if (partsByName.size() != expectedCount) {
        throw Problems.createInvalidArgument(EXPECTED_FORM);
      }
      return partsByName;
    } finally {
      decoder.destroy();
    }
  }

  /** The decoder silently omits a part that is cut short, and decodes none, so this checks both. */
  private static int countPlainParts(String contentType, byte[] body) {
    Matcher boundary = BOUNDARY.matcher(contentType);
    if (boundary.find()) {
      String delimiter = "--" + boundary.group(1);
      String text = new String(body, StandardCharsets.ISO_8859_1).stripTrailing();
      // The first section is the preamble, and the limit leaves one for any further parts.
      String[] sections = text.split(Pattern.quote(delimiter + "\r\n"), PART_NAMES.size() + 2);
      int count = sections.length - 1;
      if (text.endsWith("\r\n" + delimiter + "--") && count <= PART_NAMES.size()) {
        Arrays.stream(sections).skip(1).forEach(ModuleUpload::requirePlainPart);
        return count;
      }
    }
    throw Problems.createInvalidArgument(EXPECTED_FORM);
  }

  private static void requirePlainPart(String part) {
    Matcher header = ENCODING_HEADER.matcher(part.split("\r\n\r\n", 2)[0]);
    if (header.find()) {
      throw Problems.createInvalidArgument(
          "a part has the header '%s'; send it unencoded".formatted(header.group()));
    }
  }
}
