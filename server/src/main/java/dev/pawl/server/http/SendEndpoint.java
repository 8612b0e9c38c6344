package dev.pawl.server.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Sends a request's messages, and answers when each has a result. */
final class SendEndpoint {
  static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

  /** A string of RFC 8941, in which a backslash escapes a quote or a backslash. */
  private static final Pattern QUOTED_KEY = Pattern.compile("\"((?:[^\"\\\\]|\\\\[\"\\\\])*+)\"");

  private SendEndpoint() {}

  static void sendMessages(Exchange exchange, TokenClient client) throws IOException {
    String header = exchange.findHeader(IDEMPOTENCY_KEY_HEADER);
    String idempotencyKey = header == null ? null : parseIdempotencyKey(header);
    int streamId = client.findStreamId(exchange);
    List<Message> messages = MessageParser.parseMessages(exchange.readBody());
    Producer producer = client.getProducer();
    List<SendResult> results =
        PawlClient.await(
            idempotencyKey == null
                ? producer.sendBatch(streamId, messages)
                : producer.sendIdempotent(streamId, idempotencyKey, messages));
    exchange.respond(createResponse(results, /* isIdempotent= */ idempotencyKey != null));
  }

  /** Returns the same key for its quoted and its unquoted form. */
  private static String parseIdempotencyKey(String header) {
    Matcher quoted = QUOTED_KEY.matcher(header);
    String key =
        quoted.matches() ? requireNonNull(quoted.group(1)).replaceAll("\\\\(.)", "$1") : header;
    if (key.isEmpty() || (header.startsWith("\"") && !quoted.matches())) {
      throw Problems.createInvalidArgument(
          "the header " + IDEMPOTENCY_KEY_HEADER + " is empty, or not a valid quoted string");
    }
    return key;
  }

  /** A problem's code says what effect the request had, and its status whether to repeat it. */
  static FullHttpResponse createResponse(List<SendResult> results, boolean isIdempotent) {
    ObjectNode counts =
        Responses.createObject()
            .put("applied", findIndexes(results, SendStatus.APPLIED).size())
            .put("duplicates", findIndexes(results, SendStatus.DUPLICATE).size());
    List<Integer> rejectedIndexes = findIndexes(results, SendStatus.REJECTED);
    List<Integer> unknownIndexes = findIndexes(results, SendStatus.UNKNOWN);
    if (rejectedIndexes.isEmpty() && unknownIndexes.isEmpty()) {
      return Responses.createJson(counts);
    }
    int firstIndex = (unknownIndexes.isEmpty() ? rejectedIndexes : unknownIndexes).getFirst();
    Failure cause = requireNonNull(results.get(firstIndex).failure());
    boolean mayHaveEffect = rejectedIndexes.size() < results.size();
    HttpResponseStatus status =
        mayHaveEffect && !isIdempotent
            ? Problems.UNREPEATABLE_STATUS
            : Problems.getStatus(cause.code());
    String detail = "message at index " + firstIndex + ": " + cause.message();
    ObjectNode problem =
        mayHaveEffect && unknownIndexes.isEmpty()
            ? Problems.describeProblem(status, "PARTIALLY_APPLIED", detail)
                .put("cause_code", cause.code().name())
            : Problems.describeProblem(status, cause.code().name(), detail);
    problem.setAll(counts);
    rejectedIndexes.forEach(problem.putArray("rejected_indexes")::add);
    unknownIndexes.forEach(problem.putArray("unknown_indexes")::add);
    return Problems.createResponse(problem);
  }

  private static List<Integer> findIndexes(List<SendResult> results, SendStatus status) {
    return IntStream.range(0, results.size())
        .filter(index -> results.get(index).status() == status)
        .boxed()
        .toList();
  }
}
