package dev.pawl.verify.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.MessageCursor;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.SendResults;
import dev.pawl.protocol.SendResults.Outcome;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends the first messages of a {@link PipelineRun} with sequences: rising, with gaps, or falling
 * like a backlog. Two clients retry them independently, and repeat old ones at any later time.
 */
final class Gateways {
  private static final int MAX_PENDING_COUNT = 48;
  private static final int MAX_RANGE_COUNT = 64;
  private static final long FIRST_SEQUENCE = 100_000;

  /** A message, and the one that its gateway names as its key's previous one. */
  private static final class Report {
    final PipelineMessage message;
    final long sequence;
    final @Nullable Report previous;
    boolean isReportedAsApplied;
    boolean isAcknowledged;
    long acknowledgedAtNanos = Long.MAX_VALUE;
    int possibleAttemptCount;

    Report(PipelineMessage message, long sequence, @Nullable Report previous) {
      this.message = message;
      this.sequence = sequence;
      this.previous = previous;
    }
  }

  private final Environment environment;
  private final PipelineHistory history;
  private Partitioner partitioner;
  private final Map<String, Integer> streamIdsByName;
  private final List<Client> clients;
  private final double gapProbability;
  private final List<Report> reports = new ArrayList<>();
  private final Map<String, TreeMap<Long, Report>> reportsByInstance = new HashMap<>();
  private int pendingCount;

  Gateways(
      Environment environment,
      Cluster cluster,
      PipelineHistory history,
      Partitioner partitioner,
      Map<String, Integer> streamIdsByName) {
    this.environment = environment;
    this.history = history;
    this.partitioner = partitioner;
    this.streamIdsByName = streamIdsByName;
    clients = List.of(new Client(environment, cluster), new Client(environment, cluster));
    gapProbability = environment.drawElement(List.of(0.0, 0.2, 1.0));
  }

  int getPendingCount() {
    return pendingCount;
  }

  long countAcknowledged() {
    return reports.stream().filter(report -> report.isAcknowledged).count();
  }

  void sendBurst() {
    for (long count = environment.drawLogUniform(1, 12); count > 0; count--) {
      if (pendingCount < MAX_PENDING_COUNT) {
        start(
            !reports.isEmpty() && environment.drawBoolean(0.2)
                ? environment.drawElement(reports)
                : addReport());
      }
    }
  }

  /**
   * Sends every message again, to restored streams. Those that were acknowledged before their
   * backup began must be duplicates.
   */
  void resendAll(Partitioner restored, long backupStartNanos, DataLossRun.Waiter waiter) {
    partitioner = restored;
    for (Report report : reports) {
      report.isReportedAsApplied = report.acknowledgedAtNanos < backupStartNanos;
      if (!report.isReportedAsApplied) {
        history.getAwaitedMessages().remove(report.message);
      }
      waiter.waitUntil(() -> pendingCount < MAX_PENDING_COUNT, () -> "resent messages are pending");
      start(report);
    }
  }

  private Report addReport() {
    PipelineMessage message = history.drawTree();
    TreeMap<Long, Report> known =
        reportsByInstance.computeIfAbsent(message.getInstanceName(), _ -> new TreeMap<>());
    long step = environment.drawBoolean(gapProbability) ? environment.getRandom().nextInt(2, 5) : 1;
    long sequence =
        known.isEmpty()
            ? FIRST_SEQUENCE
            : environment.drawBoolean(0.25) ? known.firstKey() - step : known.lastKey() + step;
    if (!known.isEmpty() && environment.drawBoolean(0.1)) {
      long inGap = environment.getRandom().nextLong(known.firstKey(), known.lastKey() + 1);
      sequence = known.containsKey(inGap) ? sequence : inGap;
    }
    Report previous =
        known.isEmpty() || environment.drawBoolean(0.5) ? null : known.get(known.lastKey());
    Report report = new Report(message, sequence, previous);
    known.put(sequence, report);
    reports.add(report);
    return report;
  }

  private void start(Report report) {
    pendingCount++;
    new Attempts(environment.drawElement(clients), report).send();
  }

  /** Checks the answers against the results, once every result has been read. */
  void checkResults() {
    for (Report report : reports) {
      long resultSequence = report.message.resultSequence;
      Invariant.SEQUENCES_APPLY_ONCE.require(
          resultSequence == 0 || report.possibleAttemptCount > 0,
          "%s was applied, although every attempt was refused",
          report.message);
      Invariant.SEQUENCES_APPLY_ONCE.require(
          resultSequence == 0
              || report.previous == null
              || report.previous.message.resultSequence < resultSequence,
          "%s overtook the previous message of its key",
          report.message);
    }
  }

  /** One gateway's attempts of a message, until one has a final answer. */
  private final class Attempts implements Client.Exchange {
    private final Client client;
    private final Report report;
    private final int streamId;
    private final int partition;

    Attempts(Client client, Report report) {
      this.client = client;
      this.report = report;
      streamId = requireNonNull(streamIdsByName.get(report.message.stream));
      partition = partitioner.getPartition(streamId, report.message.key.getBytes(UTF_8));
    }

    void send() {
      report.possibleAttemptCount++;
      client.send(partition, this::encode, this);
    }

    private byte[] encode(long requestId) {
      WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.SEND, requestId, partition);
      long previous = report.previous == null ? Sources.NO_SEQUENCE : report.previous.sequence;
      MessageCursor.writeHeader(
          frame, streamId, Sources.SEQUENCED_ID, previous, previous, report.sequence, 0);
      return frame
          .writeString(report.message.key)
          .writeSized(report.message.encode())
          .toByteArray();
    }

    @Override
    public boolean onFrame(byte[] frame) {
      SendResults.read(
          frame,
          (_, _, outcome, rejection) -> {
            if (rejection == null) {
              onAcknowledged(outcome);
            } else {
              client.updateLeader(partition, rejection);
              onFailure(rejection);
            }
          });
      return true;
    }

    private void onAcknowledged(Outcome outcome) {
      Invariant.SEQUENCES_APPLY_ONCE.require(
          outcome == Outcome.DUPLICATE || !report.isReportedAsApplied,
          "%s was reported as applied twice",
          report.message);
      report.isReportedAsApplied |= outcome == Outcome.APPLIED;
      report.isAcknowledged = true;
      report.acknowledgedAtNanos = Math.min(report.acknowledgedAtNanos, environment.getNowNanos());
      history.awaitResult(report.message);
      pendingCount--;
    }

    @Override
    public void onFailure(Failure failure) {
      report.possibleAttemptCount -= failure.code() == ErrorCode.OUTCOME_UNKNOWN ? 0 : 1;
      if (failure.code() == ErrorCode.SEQUENCE_EXPIRED) {
        Invariant.SEQUENCES_APPLY_ONCE.require(
            requireNonNull(reportsByInstance.get(report.message.getInstanceName())).size()
                > MAX_RANGE_COUNT,
            "%s has expired, although its key has no more than %d sequences",
            report.message,
            MAX_RANGE_COUNT);
        pendingCount--;
        return;
      }
      Client.requireExpected(report.message, failure, ErrorCode.OUT_OF_ORDER);
      client.scheduleRetry(this::send);
    }
  }
}
