package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.frames.SendResults.Outcome;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends the first messages of a {@link PipelineRun} with sequences: rising, with gaps, or falling
 * like a backlog. Two clients retry them independently, and repeat old ones at any later time. Some
 * counters restart with a new epoch, and some reuse a sequence for another payload.
 */
final class Gateways {
  private static final int MAX_PENDING_COUNT = 48;
  private static final int MAX_RANGE_COUNT = 64;
  private static final int LOWEST_HASH_COUNT = 8;
  private static final int HIGHEST_HASH_COUNT = 32;
  private static final long FIRST_SEQUENCE = 100_000;

  /** The messages of one key in one sequence epoch. */
  private static final class Counter {
    final long epoch;
    final TreeMap<Long, Report> reportsBySequence = new TreeMap<>();
    boolean hasReuse;

    Counter(long epoch) {
      this.epoch = epoch;
    }

    boolean mustHaveHash(long sequence) {
      return epoch == 0
          && (reportsBySequence.headMap(sequence).size() < LOWEST_HASH_COUNT
              || reportsBySequence.tailMap(sequence).size() <= HIGHEST_HASH_COUNT);
    }
  }

  /** A message, and the one that its gateway names as its key's previous one. */
  private static final class Report {
    final PipelineMessage message;
    final Counter counter;
    final long sequence;
    final @Nullable Report previous;
    boolean isReportedAsApplied;
    boolean isAcknowledged;
    long acknowledgedAtNanos = Long.MAX_VALUE;
    int possibleAttemptCount;

    Report(PipelineMessage message, Counter counter, long sequence, @Nullable Report previous) {
      this.counter = counter;
      this.message = message;
      this.sequence = sequence;
      this.previous = previous;
    }
  }

  private final Environment environment;
  private final PipelineHistory history;
  private final Routings routings;
  private final Map<String, Integer> streamIdsByName;
  private final List<Client> clients;
  private final double gapProbability;
  private final double restartProbability;
  private final List<Report> reports = new ArrayList<>();
  private final Map<String, Counter> countersByInstance = new HashMap<>();
  private int pendingCount;

  Gateways(
      Environment environment,
      Cluster cluster,
      PipelineHistory history,
      Map<String, Integer> streamIdsByName) {
    this.environment = environment;
    this.history = history;
    routings = cluster.getRoutings();
    this.streamIdsByName = streamIdsByName;
    clients = List.of(new Client(environment, cluster), new Client(environment, cluster));
    gapProbability = environment.drawElement(List.of(0.0, 0.2, 1.0));
    restartProbability = environment.drawElement(List.of(0.0, 0.02, 0.1));
  }

  int getPendingCount() {
    return pendingCount;
  }

  long countAcknowledged() {
    return reports.stream().filter(report -> report.isAcknowledged).count();
  }

  void sendBurst() {
    for (long count = environment.drawLogUniform(1, 12); count > 0; count--) {
      if (pendingCount >= MAX_PENDING_COUNT) {
        return;
      }
      Report report =
          !reports.isEmpty() && environment.drawBoolean(0.25)
              ? environment.drawElement(reports)
              : addReport();
      start(report, /* isReuse= */ report.isAcknowledged && environment.drawBoolean(0.2));
    }
  }

  /**
   * Sends every message again, to restored streams. Those that were acknowledged before their
   * backup began must be duplicates.
   */
  void resendAll(long backupStartNanos, Waiter waiter) {

    for (Report report : reports) {
      report.isReportedAsApplied = report.acknowledgedAtNanos < backupStartNanos;
      if (!report.isReportedAsApplied) {
        history.getAwaitedMessages().remove(report.message);
      }
      waiter.waitUntil(() -> pendingCount < MAX_PENDING_COUNT, () -> "resent messages are pending");
      start(report, /* isReuse= */ false);
    }
  }

  private Report addReport() {
    PipelineMessage message = history.drawTree();
    Counter counter =
        countersByInstance.computeIfAbsent(message.getInstanceName(), _ -> new Counter(0));
    TreeMap<Long, Report> earlier = counter.reportsBySequence;
    Report previous =
        earlier.isEmpty() || environment.drawBoolean(0.5) ? null : earlier.get(earlier.lastKey());
    if (counter.epoch < Limits.MAX_SEQUENCE_EPOCHS_PER_KEY
        && environment.drawBoolean(restartProbability)) {
      counter = new Counter(counter.epoch + 1);
      countersByInstance.put(message.getInstanceName(), counter);
    }
    TreeMap<Long, Report> known = counter.reportsBySequence;
    long step = environment.drawBoolean(gapProbability) ? environment.getRandom().nextInt(2, 5) : 1;
    long sequence =
        known.isEmpty()
            ? FIRST_SEQUENCE
            : environment.drawBoolean(0.25) ? known.firstKey() - step : known.lastKey() + step;
    if (!known.isEmpty() && environment.drawBoolean(0.1)) {
      long inGap = environment.getRandom().nextLong(known.firstKey(), known.lastKey() + 1);
      sequence = known.containsKey(inGap) ? sequence : inGap;
    }
    Report report = new Report(message, counter, sequence, previous);
    known.put(sequence, report);
    reports.add(report);
    return report;
  }

  /** With {@code isReuse}, it sends another payload under the sequence of an applied report. */
  private void start(Report report, boolean isReuse) {
    report.counter.hasReuse |= isReuse;
    pendingCount++;
    new Attempts(environment.drawElement(clients), report, isReuse).send();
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
    private final boolean isReuse;
    private final int streamId;
    private final int partition;

    Attempts(Client client, Report report, boolean isReuse) {
      this.isReuse = isReuse;
      this.client = client;
      this.report = report;
      streamId = requireNonNull(streamIdsByName.get(report.message.stream));
      partition = routings.getPartition(streamId, report.message.key);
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
      byte[] encoded = report.message.encode();
      byte[] payload = Arrays.copyOf(encoded, encoded.length + (isReuse ? 1 : 0));
      return MessageCursor.beginSequencedPayload(
              frame.writeString(report.message.key),
              Frames.HEADER_BYTES,
              report.counter.epoch,
              report.previous == null ? 0 : report.previous.counter.epoch,
              payload.length)
          .writeRaw(payload, 0, payload.length)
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
          !isReuse
              || (outcome == Outcome.DUPLICATE && !report.counter.mustHaveHash(report.sequence)),
          "another payload under the sequence of %s was reported as %s",
          report.message,
          outcome);
      recordApplication(outcome);
    }

    private void recordApplication(Outcome outcome) {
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
      if (failure.code() == ErrorCode.SOURCE_MISMATCH) {
        Invariant.SEQUENCES_APPLY_ONCE.require(
            isReuse || (report.counter.hasReuse && !report.counter.mustHaveHash(report.sequence)),
            "a true repeat of %s was refused",
            report.message);
        recordApplication(Outcome.DUPLICATE);
        return;
      } else if (failure.code() == ErrorCode.SEQUENCE_EXPIRED) {
        Invariant.SEQUENCES_APPLY_ONCE.require(
            report.counter.reportsBySequence.size() > MAX_RANGE_COUNT,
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
