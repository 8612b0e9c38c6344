package dev.pawl.audit;

import static dev.pawl.audit.HttpApi.JSON;

import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.pawl.audit.checkers.ConfigChecker;
import dev.pawl.audit.checkers.PipelineChecker;
import dev.pawl.audit.history.GuestCompiler;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Report;
import dev.pawl.client.Message;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendResult;
import dev.pawl.client.SequencedSource;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Subscription;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gateways without state of their own, which send {@link Report}s to a pipeline of two stages. They
 * deliver sequences out of order, regroup their batches after a failure, and repeat old reports.
 */
final class PipelineRecorder {
  static final String FIRST_STREAM = "reports";
  static final String SECOND_STREAM = "depots";
  static final String MODULE = "relay";
  private static final int KEYS_PER_GATEWAY = 2000;
  private static final int BATCH_SIZE = 100;
  private static final int REPEATS_PER_BATCH = 10;

  /** Far below the limit of ranges per key, so that {@code SEQUENCE_EXPIRED} is a wrong error. */
  private static final int MAX_BACKLOG_SIZE = 8;

  private static final int RETRY_DELAY_MILLIS = 100;

  /** Shorter than most faults, so that a repeat meets an attempt that is still in progress. */
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(2);

  final PipelineChecker checker;
  final ConfigChecker configChecker;
  private final Workload workload;
  private final HttpApi api;
  private final String token;
  private final int firstStreamId;
  private final int secondStreamId;
  private final AtomicInteger gatewayCount = new AtomicInteger();

  private int lastConfigNumber;

  PipelineRecorder(Workload workload, HttpApi api, String token) {
    this.workload = workload;
    this.api = api;
    this.token = token;
    checker = new PipelineChecker(workload.history.violations);
    configChecker = new ConfigChecker(workload.history.violations);
    secondStreamId = deployRelay(workload, SECOND_STREAM);
    firstStreamId = deployRelay(workload, FIRST_STREAM);
  }

  /** Runs one gateway, which draws an interface and a node for each attempt. */
  void sendReports(double messagesPerSecond) {
    int firstKeyIndex = gatewayCount.getAndIncrement() * KEYS_PER_GATEWAY;
    int[] nextSequences = new int[KEYS_PER_GATEWAY];
    Pacer pacer = new Pacer(messagesPerSecond);
    try (Producer producer =
        workload.client.createProducer(ProducerOptions.DEFAULT.withDeliveryTimeout(SEND_TIMEOUT))) {
      while (workload.isWriting) {
        pacer.waitForTurn(BATCH_SIZE);
        List<Report> pending = drawReports(firstKeyIndex, nextSequences);
        while (!pending.isEmpty()) {
          Collections.shuffle(pending);
          List<Report> batch =
              pending.subList(0, Math.ceilDiv(pending.size(), 1 + Workload.drawBelow(2)));
          if (Workload.drawBelow(2) == 0 ? postBatch(batch) : sendBatch(producer, batch)) {
            batch.forEach(checker::addAcknowledgement);
            batch.clear();
          } else {
            workload.history.incrementCounter("sequenced.retry");
            Workload.sleepMillis(RETRY_DELAY_MILLIS);
          }
        }
      }
    }
  }

  /** Gives the first stage its next configuration. Only one thread may call this. */
  void changeConfig() {
    byte[] config = Report.encodeConfig(++lastConfigNumber);
    Outcome outcome = Outcome.CONFIRMED;
    try {
      workload.client.getAdmin().setModuleConfig(workload.tenant, FIRST_STREAM, MODULE, config);
    } catch (PawlException e) {
      outcome = workload.recordError("config", e);
    }
    configChecker.addChange(lastConfigNumber, outcome);
    workload.history.incrementCounter("config." + outcome);
  }

  void consumeFirstStage() {
    workload.consumeOutputs(
        firstStreamId,
        Subscription.DEFAULT_NAME,
        output -> {
          checker.addFirstStageOutput(output.key(), output.payload());
          configChecker.addOutput(
              Report.decode(output.payload()), Report.decodeConfigNumber(output.payload()));
          workload.history.incrementCounter("output.sequenced");
        });
  }

  void consumeSecondStage() {
    workload.consumeOutputs(
        secondStreamId,
        Subscription.DEFAULT_NAME,
        output -> {
          checker.addSecondStageOutput(output.key(), output.payload());
          workload.history.incrementCounter("output.forwarded");
        });
  }

  /** Returns a binary that differs by {@code buildNumber}, and behaves the same for each. */
  static byte[] compileRelay(int buildNumber) {
    return GuestCompiler.compileResource(
        "relay.wat", Map.of("BUILD_NUMBER", String.valueOf(buildNumber)));
  }

  /** Returns the id of the new stream. */
  static int deployRelay(Workload workload, String stream) {
    workload
        .client
        .getAdmin()
        .deployModule(workload.tenant, stream, MODULE, compileRelay(0), false);
    return workload.client.findStream(workload.tenant, stream).id();
  }

  /** Returns the next backlogs of some keys, and some of their earlier reports again. */
  private List<Report> drawReports(int firstKeyIndex, int[] nextSequences) {
    List<Report> reports = new ArrayList<>();
    for (int count = 0; count < REPEATS_PER_BATCH; count++) {
      int index = Workload.drawBelow(nextSequences.length);
      if (nextSequences[index] > 0) {
        reports.add(new Report(firstKeyIndex + index, Workload.drawBelow(nextSequences[index])));
      }
    }
    while (reports.size() < BATCH_SIZE) {
      int index = Workload.drawBelow(nextSequences.length);
      for (int count = 1 + Workload.drawBelow(MAX_BACKLOG_SIZE); count > 0; count--) {
        reports.add(new Report(firstKeyIndex + index, nextSequences[index]++));
        configChecker.addReport(reports.getLast());
      }
    }
    return reports;
  }

  /** Sends through a new source, and returns each report's result. */
  static List<SendResult> sendSequenced(Producer producer, int streamId, List<Report> batch) {
    SequencedSource source = producer.createSequencedSource();
    List<CompletableFuture<SendResult>> futures =
        batch.stream()
            .map(
                report ->
                    source.send(
                        streamId,
                        report.sequence(),
                        Message.of(report.getKey(), report.encodePayload())))
            .toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }

  /** Returns whether all reports were acknowledged. */
  private boolean sendBatch(Producer producer, List<Report> batch) {
    List<SendResult> results = sendSequenced(producer, firstStreamId, batch);
    for (SendResult result : results) {
      workload.history.incrementCounter("sequenced." + result.status());
      Failure failure = result.failure();
      if (failure != null) {
        workload.recordError("sequenced", failure.code().name(), failure.message());
      }
    }
    return results.stream().allMatch(SendResult::isAcknowledged);
  }

  /** Like {@link #sendBatch}, through HTTP and without an idempotency key. */
  private boolean postBatch(List<Report> batch) {
    ArrayNode body = JSON.createArrayNode();
    for (Report report : batch) {
      body.addObject()
          .put("stream", workload.tenant + "/" + FIRST_STREAM)
          .put("key", report.getKey())
          .put("sequence", report.sequence())
          .put("payload_base64", report.encodePayload());
    }
    HttpApi.Request request =
        new HttpApi.Request("POST", "messages", body.toString().getBytes(StandardCharsets.UTF_8));
    try {
      Object answer = api.sendRequest(api.drawUrl(), token, SEND_TIMEOUT, request, _ -> true);
      workload.history.incrementCounter(
          answer.equals(true) ? "sequenced.http_batch" : "error.sequenced_http.no_answer");
      return answer.equals(true);
    } catch (PawlException e) {
      workload.recordError("sequenced_http", e);
      return false;
    }
  }
}
