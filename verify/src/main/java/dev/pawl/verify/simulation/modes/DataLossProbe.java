package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.ProbeTimes;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.Message;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sends to one key of one stream, and reads its instance and its outputs, across losses of data. It
 * keeps its cursor until the partition refuses it, and then reads from the start.
 */
final class DataLossProbe {
  private static final long MAX_READ_INTERVAL_MILLIS = 1_000;

  private final Environment environment;
  private final Client client;
  private final DataLossHistory history;
  private final ProbeTimes times;
  private final StreamDefinition stream;
  private final long createdAtNanos;
  private final String key;
  private final int partition;
  private final Set<Long> sentIds = new HashSet<>();
  private final Map<Long, Long> sendNanosByAcknowledgedId = new TreeMap<>();
  private final Set<Long> readIds = new HashSet<>();
  private long cursor;
  private long generation;
  private long auditAfterNanos = Environment.NEVER;
  private boolean isFinished;

  DataLossProbe(
      Environment environment,
      Cluster cluster,
      DataLossHistory history,
      StreamDefinition stream,
      long createdAtNanos,
      String key) {
    this.environment = environment;
    this.history = history;
    this.stream = stream;
    this.createdAtNanos = createdAtNanos;
    this.key = key;
    times = cluster.getProbeTimes();
    client = new Client(environment, cluster);
    partition = cluster.getRoutings().getPartition(stream.id(), key);
  }

  void start() {
    readOutputs();
  }

  /** Reads to the end with the kept cursor, and then checks that against a read from the start. */
  void startAudit() {
    auditAfterNanos = environment.getNowNanos();
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Makes one attempt, as a source of its own. */
  void sendMessage() {
    client.call(
        partition,
        new GetSourceEpoch(),
        issued -> sendWithEpoch(issued.elapsedMillis()),
        failure -> Client.requireExpected(this, failure));
  }

  private void sendWithEpoch(long epoch) {
    long messageId = history.allocateMessageId();
    long startNanos = environment.getNowNanos();
    GuestInput input = new GuestInput(messageId, GuestInput.Action.UPDATE, 64, 0, 1);
    long sourceId = Sources.getEphemeralId(environment.getRandom().nextLong());
    Message message =
        new Message(stream.id(), sourceId, partition, Sources.NO_SEQUENCE, 0, key, input);
    sentIds.add(messageId);
    times.addMessage(messageId);
    client.send(
        partition,
        requestId -> Message.encodeSend(requestId, epoch, List.of(message)),
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            SendResults.read(
                frame,
                (_, _, outcome, _) -> {
                  if (outcome == SendResults.Outcome.APPLIED) {
                    sendNanosByAcknowledgedId.put(messageId, startNanos);
                    history.onAcknowledged();
                  }
                });
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            Client.requireExpected(message, failure);
          }
        });
  }

  @Override
  public String toString() {
    return "%s (id %d), %s in partition %d at cursor %d"
        .formatted(stream.name(), stream.id(), key, partition, cursor);
  }

  private void readOutputs() {
    long startNanos = environment.getNowNanos();
    client.call(
        partition,
        new ReadOutputs(stream.id(), null, cursor, 0),
        page -> {
          readIds.addAll(extractMessageIds(page));
          cursor = page.nextCursor();
          if (startNanos > auditAfterNanos && cursor >= page.lastSequence()) {
            auditOutputs(0, new ArrayList<>());
          } else {
            readInstance();
          }
        },
        failure -> {
          Client.requireExpected(this, failure, ErrorCode.NOT_FOUND, ErrorCode.CURSOR_EXPIRED);
          boolean isRefused =
              failure.code() == ErrorCode.NOT_FOUND || failure.code() == ErrorCode.CURSOR_EXPIRED;
          Invariant.LOSS_NEEDS_OVERRIDE.require(
              !isRefused || history.mayBeLost(createdAtNanos), "%s got %s", this, failure);
          cursor = failure.code() == ErrorCode.CURSOR_EXPIRED ? 0 : cursor;
          isFinished = failure.code() == ErrorCode.NOT_FOUND && startNanos > auditAfterNanos;
          if (!isFinished) {
            client.scheduleWithin(MAX_READ_INTERVAL_MILLIS, this::readOutputs);
          }
        });
  }

  private void readInstance() {
    client.call(
        partition,
        new GetInstance(stream.id(), DataLossWorkload.MODULE, key),
        instance -> {
          Invariant.NOTHING_REUSED_AFTER_LOSS.require(
              instance.generation() >= generation,
              "%s has generation %d after %d",
              this,
              instance.generation(),
              generation);
          generation = instance.generation();
          client.scheduleWithin(MAX_READ_INTERVAL_MILLIS, this::readOutputs);
        },
        failure -> {
          Client.requireExpected(this, failure, ErrorCode.NOT_FOUND);
          client.scheduleWithin(MAX_READ_INTERVAL_MILLIS, this::readOutputs);
        });
  }

  private void auditOutputs(long auditCursor, List<Long> retainedIds) {
    client.callUntilSuccess(
        partition,
        new ReadOutputs(stream.id(), null, auditCursor, 0),
        page -> {
          retainedIds.addAll(extractMessageIds(page));
          if (page.nextCursor() < page.lastSequence()) {
            auditOutputs(page.nextCursor(), retainedIds);
          } else {
            client.callUntilSuccess(
                partition, new GetHistoryEpoch(), it -> checkRetained(retainedIds, it.epoch()));
          }
        });
  }

  private void checkRetained(List<Long> retainedIds, long historyEpoch) {
    Invariant.P1_EXACTLY_ONCE.require(
        Set.copyOf(retainedIds).size() == retainedIds.size(), "%s applied %s", this, retainedIds);
    Invariant.NOTHING_REUSED_AFTER_LOSS.require(
        readIds.containsAll(retainedIds), "%s read only %s of %s", this, readIds, retainedIds);
    sendNanosByAcknowledgedId.forEach(
        (messageId, sendNanos) ->
            Invariant.LOSS_NEEDS_OVERRIDE.require(
                retainedIds.contains(messageId)
                    || (historyEpoch > 0 && history.mayBeLost(sendNanos)),
                "%s has lost message %d in history epoch %d",
                this,
                messageId,
                historyEpoch));
    isFinished = true;
  }

  /** Checks the page, and returns the messages of this key that it shows as applied. */
  private List<Long> extractMessageIds(OutputPage page) {
    List<Long> messageIds = new ArrayList<>();
    for (Output output : page.outputs()) {
      history.checkOutput(output);
      times.addOutput(output);
      long messageId = GuestOutput.decode(output.payload()).messageId();
      boolean isOwnKey = output.key().equals(key);
      Invariant.NOTHING_REUSED_AFTER_LOSS.require(
          output.stream().equals(stream.name()) && (!isOwnKey || sentIds.contains(messageId)),
          "%s read message %d of %s",
          this,
          messageId,
          output.stream());
      if (isOwnKey) {
        messageIds.add(messageId);
      }
    }
    return messageIds;
  }
}
