package dev.pawl.server.http;

import static dev.pawl.server.http.Route.Input.BODY;
import static dev.pawl.server.http.Route.Input.IDEMPOTENCY_KEY;
import static dev.pawl.server.http.Route.STREAM;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.client.StreamMessage;
import dev.pawl.input.ExtraFields;
import dev.pawl.input.InputRow;
import dev.pawl.input.KeySource;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends a request's messages, and answers when each has a result. */
final class SendEndpoint {
  static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

  /** A string of RFC 8941, in which a backslash escapes a quote or a backslash. */
  private static final Pattern QUOTED_KEY = Pattern.compile("\"((?:[^\"\\\\]|\\\\[\"\\\\])*+)\"");

  private static final Pattern STREAM_PATH =
      Pattern.compile("([^/]*)/([^@]*)(?:@([1-9][0-9]{0,9}))?");

  /** The approximate memory of a parsed, pending message, apart from its key and payload. */
  private static final long MESSAGE_OVERHEAD_BYTES = 256;

  /** A stream's name, with its id or else the reason that it has none. */
  private record Target(String tenant, String stream, int streamId, @Nullable Failure refusal) {
    /** A stale id must not make a stream that exists look missing. */
    SendResult confirmResult(SendResult result, TokenClient client) {
      Failure failure = result.failure();
      if (failure == null
          || failure.code() != ErrorCode.NOT_FOUND
          || !client.isStreamReplaced(tenant, stream, streamId)) {
        return result;
      }
      String message =
          "stream %s/%s was removed, and may have been created again".formatted(tenant, stream);
      return new SendResult(result.status(), Failure.of(ErrorCode.UNAVAILABLE, message));
    }
  }

  private SendEndpoint() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of("POST", "/v1/messages", binder.bindSend(SendEndpoint::sendToStreams))
            .withInputs(BODY),
        Route.of("POST", "/v1/stream-ids", binder.bindClient(SendEndpoint::findStreamIds))
            .withInputs(BODY)
            .allowRepeat(),
        Route.of(
                "POST",
                STREAM + "/messages",
                binder.bindSend(SendEndpoint::sendMessages),
                "key_field",
                "sequence_field",
                "sequence_epoch_field")
            .withInputs(BODY, IDEMPOTENCY_KEY));
  }

  /** Sends to the stream that the path names. */
  static void sendMessages(Exchange exchange, TokenClient client) throws IOException {
    String header = exchange.findHeader(IDEMPOTENCY_KEY_HEADER);
    String idempotencyKey = header == null ? null : parseIdempotencyKey(header);
    String keyField = findFieldParameter(exchange, "key_field");
    String sequenceField = findFieldParameter(exchange, "sequence_field");
    if (keyField == null && sequenceField != null) {
      throw Problems.createInvalidArgument(
          "sequence_field needs key_field; without it, a message has the field \"sequence\"");
    }
    String epochField = findFieldParameter(exchange, "sequence_epoch_field");
    if (epochField != null && (sequenceField == null || sequenceField.equals(epochField))) {
      throw Problems.createInvalidArgument(
          "sequence_epoch_field needs sequence_field, with another field");
    }
    String tenant = exchange.getPathParameter("tenant");
    String stream = exchange.getPathParameter("stream");
    KeySource keySource =
        keyField == null ? new KeySource.Envelope() : new KeySource.Field(keyField);
    ExtraFields extraFields =
        keyField == null
            ? ExtraFields.ofEnvelope(false).withExpectedStream(tenant + "/" + stream)
            : sequenceField == null
                ? ExtraFields.NONE
                : ExtraFields.ofSequence(sequenceField, epochField);
    int streamId;
    try {
      streamId = client.findSendStreamId(tenant, stream);
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        client.countMissingStream(
            tenant, e.toFailure(), countRows(exchange, keySource, extraFields));
      }
      throw e;
    }
    Producer producer = client.getProducer();
    byte[] body = exchange.readBody();
    List<InputRow> rows = readRows(exchange, body, keySource, extraFields);
    List<StreamMessage> messages = new ArrayList<>(rows.size());
    for (InputRow row : rows) {
      messages.add(createMessage(streamId, row));
    }
    if (idempotencyKey != null && messages.stream().anyMatch(StreamMessage::hasSequence)) {
      throw Problems.createInvalidArgument(
          "a request has either sequences or the header " + IDEMPOTENCY_KEY_HEADER + ", not both");
    }
    List<SendResult> results =
        PawlClient.await(
            idempotencyKey == null
                ? producer.sendBatch(messages)
                : producer.sendIdempotent(
                    streamId,
                    idempotencyKey,
                    messages.stream().map(StreamMessage::message).toList()));
    if (idempotencyKey != null
        && keyField == null
        && results.stream().allMatch(SendEndpoint::isMismatch)) {
      // A claim that release 0.1.0 has stored covers the whitespace of JSON payloads.
      List<Message> verbatim = MessageParser.restoreWhitespace(body, rows);
      results = PawlClient.await(producer.sendIdempotent(streamId, idempotencyKey, verbatim));
    }
    if (hasFailure(results)) {
      Target target = new Target(tenant, stream, streamId, null);
      results = results.stream().map(result -> target.confirmResult(result, client)).toList();
      if (haveSequences(rows)) {
        reportRepeatedStreams(client, Collections.nCopies(results.size(), target), results);
      }
    }
    exchange.respond(createResponse(results, idempotencyKey != null || haveSequences(rows)));
  }

  /** Sends each message to its own stream. One that does not exist fails only its own messages. */
  static void sendToStreams(Exchange exchange, TokenClient client) throws IOException {
    Producer producer = client.getProducer();
    List<InputRow> rows =
        readRows(
            exchange, exchange.readBody(), new KeySource.Envelope(), ExtraFields.ofEnvelope(true));
    Map<String, Target> targetsByPath = new HashMap<>();
    List<Target> targets = new ArrayList<>(rows.size());
    List<StreamMessage> messages = new ArrayList<>(rows.size());
    for (InputRow row : rows) {
      Target target =
          targetsByPath.computeIfAbsent(
              requireNonNull(row.stream()),
              path -> findTarget(client, path, "message at index " + targets.size()));
      targets.add(target);
      if (target.refusal() == null) {
        messages.add(createMessage(target.streamId(), row));
      }
    }
    if (messages.size() < rows.size()) {
      countMissingStreams(client, targets);
    }
    Iterator<SendResult> sent = PawlClient.await(producer.sendBatch(messages)).iterator();
    List<SendResult> results = new ArrayList<>(rows.size());
    for (Target target : targets) {
      results.add(
          target.refusal() == null
              ? target.confirmResult(sent.next(), client)
              : new SendResult(SendStatus.REJECTED, target.refusal()));
    }
    if (haveSequences(rows)) {
      reportRepeatedStreams(client, targets, results);
    }
    exchange.respond(createResponse(results, haveSequences(rows)));
  }

  /**
   * A sender repeats a partly refused batch as a whole, so the partitions that took their part see
   * only duplicates. Their timers must wait too, but not for another tenant's refusal.
   */
  private static void reportRepeatedStreams(
      TokenClient client, List<Target> targets, List<SendResult> results) {
    Set<String> refusedTenants = new HashSet<>();
    for (int index = 0; index < results.size(); index++) {
      Failure failure = results.get(index).failure();
      if (failure != null && failure.code().isTemporary()) {
        refusedTenants.add(targets.get(index).tenant());
      }
    }
    if (!refusedTenants.isEmpty()) {
      IntStream.range(0, results.size())
          .filter(index -> results.get(index).failure() == null)
          .mapToObj(targets::get)
          .filter(target -> refusedTenants.contains(target.tenant()))
          .distinct()
          .forEach(target -> client.reportRefusal(target.tenant(), target.stream()));
    }
  }

  /**
   * Answers with the id of each stream that the body names, or 0 if there is none. {@code
   * first_ids} also has 0 for a stream that may not be the first of its name.
   */
  static void findStreamIds(Exchange exchange, TokenClient client) throws IOException {
    List<String> paths = MessageParser.parseStreamPaths(exchange.readBody());
    exchange.reserveMemory(paths.size() * MESSAGE_OVERHEAD_BYTES);
    ObjectNode response = Responses.createObject();
    ArrayNode ids = response.putArray("ids");
    ArrayNode firstIds = response.putArray("first_ids");
    for (String path : paths) {
      Target target = findTarget(client, path, "stream at index " + ids.size());
      Failure refusal = target.refusal();
      if (refusal != null && refusal.code() != ErrorCode.NOT_FOUND) {
        throw new PawlException(refusal.code(), refusal.message());
      }
      ids.add(target.streamId());
      firstIds.add(client.mayHavePredecessor(target.streamId()) ? 0 : target.streamId());
    }
    exchange.respond(Responses.createJson(response));
  }

  private static @Nullable String findFieldParameter(Exchange exchange, String name) {
    String field = exchange.findQueryParameter(name);
    if ("".equals(field)) {
      throw Problems.createInvalidArgument(name + " is empty");
    }
    return field;
  }

  private static StreamMessage createMessage(int streamId, InputRow row) {
    return new StreamMessage(streamId, row.sequenceEpoch(), row.messageSequence(), row.toMessage());
  }

  private static boolean isMismatch(SendResult result) {
    return result.failure() != null && result.failure().code() == ErrorCode.SOURCE_MISMATCH;
  }

  private static boolean haveSequences(List<InputRow> rows) {
    for (InputRow row : rows) {
      if (row.messageSequence() == Sources.NO_SEQUENCE) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasFailure(List<SendResult> results) {
    return countResults(results, SendStatus.REJECTED) + countResults(results, SendStatus.UNKNOWN)
        > 0;
  }

  private static List<InputRow> readRows(
      Exchange exchange, byte[] body, KeySource keySource, ExtraFields extraFields)
      throws IOException {
    List<InputRow> rows = MessageParser.parseMessages(body, keySource, extraFields);
    exchange.reserveMemory(rows.size() * MESSAGE_OVERHEAD_BYTES);
    return rows;
  }

  /** A body that is refused too counts as one message. */
  private static int countRows(Exchange exchange, KeySource keySource, ExtraFields extraFields)
      throws IOException {
    try {
      return readRows(exchange, exchange.readBody(), keySource, extraFields).size();
    } catch (PawlException _) {
      return 1;
    }
  }

  /** Counts the messages whose {@link Target} does not exist, with one task for each tenant. */
  private static void countMissingStreams(TokenClient client, List<Target> targets) {
    targets.stream()
        .filter(
            target -> target.refusal() != null && target.refusal().code() == ErrorCode.NOT_FOUND)
        .collect(Collectors.groupingBy(Target::tenant))
        .forEach(
            (tenant, missing) ->
                client.countMissingStream(
                    tenant, requireNonNull(missing.getLast().refusal()), missing.size()));
  }

  private static Target findTarget(TokenClient client, String path, String location) {
    Matcher parts = STREAM_PATH.matcher(path);
    if (!parts.matches()) {
      throw Problems.createInvalidArgument(
          location + ": a stream must have the form TENANT/STREAM or TENANT/STREAM@ID");
    }
    String tenant = requireNonNull(parts.group(1));
    String stream = requireNonNull(parts.group(2));
    String expectedId = parts.group(3);
    try {
      int streamId =
          expectedId == null
              ? client.findSendStreamId(tenant, stream)
              : client.requireSendStreamId(tenant, stream, Long.parseLong(expectedId));
      return new Target(tenant, stream, streamId, null);
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT || e.getCode() == ErrorCode.PERMISSION_DENIED) {
        throw new PawlException(e.getCode(), location + ": " + e.toFailure().message());
      }
      if (e.getCode().isTemporary()) {
        client.reportRefusal(tenant, stream);
      }
      return new Target(tenant, stream, 0, e.toFailure());
    }
  }

  /** Returns the same key for its quoted and its unquoted form. */
  static String parseIdempotencyKey(String header) {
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
    int appliedCount = countResults(results, SendStatus.APPLIED);
    int duplicateCount = countResults(results, SendStatus.DUPLICATE);
    if (!hasFailure(results)) {
      return Responses.createText(
          HttpResponseStatus.OK,
          "application/json",
          "{\"applied\":" + appliedCount + ",\"duplicates\":" + duplicateCount + "}\n");
    }
    List<Integer> rejectedIndexes = findIndexes(results, SendStatus.REJECTED);
    List<Integer> unknownIndexes = findIndexes(results, SendStatus.UNKNOWN);
    int firstIndex =
        unknownIndexes.isEmpty()
            ? findCauseIndex(results, rejectedIndexes)
            : unknownIndexes.getFirst();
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
    problem.put("applied", appliedCount).put("duplicates", duplicateCount);
    rejectedIndexes.forEach(problem.putArray("rejected_indexes")::add);
    ArrayNode rejectedCodes = problem.putArray("rejected_codes");
    rejectedIndexes.forEach(
        index -> rejectedCodes.add(requireNonNull(results.get(index).failure()).code().name()));
    unknownIndexes.forEach(problem.putArray("unknown_indexes")::add);
    return Problems.createResponse(problem);
  }

  /** Prefers a temporary cause, so that a permanent one does not keep a client from retrying. */
  private static int findCauseIndex(List<SendResult> results, List<Integer> rejectedIndexes) {
    return rejectedIndexes.stream()
        .filter(
            index ->
                Problems.isTemporary(
                    Problems.getStatus(requireNonNull(results.get(index).failure()).code())))
        .findFirst()
        .orElse(rejectedIndexes.getFirst());
  }

  private static List<Integer> findIndexes(List<SendResult> results, SendStatus status) {
    return IntStream.range(0, results.size())
        .filter(index -> results.get(index).status() == status)
        .boxed()
        .toList();
  }

  private static int countResults(List<SendResult> results, SendStatus status) {
    int count = 0;
    for (SendResult result : results) {
      count += result.status() == status ? 1 : 0;
    }
    return count;
  }
}
