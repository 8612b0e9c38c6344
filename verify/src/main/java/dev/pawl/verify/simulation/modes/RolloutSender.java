package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.rollout.RolloutHistory;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the messages of a {@link RolloutRun}, one at a time for each key, until acknowledged. */
final class RolloutSender {
  private final Environment environment;
  private final RolloutHistory history;
  private final Routings routings;
  private final int streamId;
  private final int keyCount;
  private final long maxIntervalMillis;
  private final List<Client> clients;
  private final BitSet pendingKeyIndexes = new BitSet();
  private boolean isStopped;

  RolloutSender(Environment environment, Cluster cluster, RolloutHistory history, int streamId) {
    this.environment = environment;
    this.history = history;
    routings = cluster.getRoutings();
    this.streamId = streamId;
    keyCount = (int) environment.drawLogUniform(20, 300);
    maxIntervalMillis =
        cluster.getScenario().durationMillis() / environment.drawLogUniform(300, 1_500);
    clients = List.of(new Client(environment, cluster), new Client(environment, cluster));
  }

  void sendUntilStopped() {
    if (isStopped) {
      return;
    }
    int keyIndex = environment.getRandom().nextInt(keyCount);
    if (!pendingKeyIndexes.get(keyIndex)) {
      pendingKeyIndexes.set(keyIndex);
      new Attempts(keyIndex).send();
    }
    environment.scheduleWithin(maxIntervalMillis, this::sendUntilStopped);
  }

  void stop(Waiter waiter) {
    isStopped = true;
    waiter.waitUntil(pendingKeyIndexes::isEmpty, () -> "pending keys: " + pendingKeyIndexes);
  }

  private final class Attempts implements Client.Exchange {
    private final Client client = environment.drawElement(clients);
    private final int keyIndex;
    private final int messageId;
    private final int partition;

    Attempts(int keyIndex) {
      this.keyIndex = keyIndex;
      messageId = history.addMessage(keyIndex, environment.getNowNanos());
      partition = routings.getPartition(streamId, RolloutHistory.getKey(keyIndex));
    }

    void send() {
      client.send(partition, this::encode, this);
    }

    private byte[] encode(long requestId) {
      WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.SEND, requestId, partition);
      MessageCursor.writeHeader(
          frame,
          streamId,
          Sources.SEQUENCED_ID,
          Sources.NO_SEQUENCE,
          Sources.NO_SEQUENCE,
          messageId,
          0);
      frame.writeString(RolloutHistory.getKey(keyIndex));
      return frame.writeSized(RolloutHistory.encodePayload(messageId)).toByteArray();
    }

    @Override
    public boolean onFrame(byte[] frame) {
      SendResults.read(frame, (_, _, _, rejection) -> onOutcome(rejection));
      return true;
    }

    private void onOutcome(@Nullable Failure rejection) {
      if (rejection == null) {
        history.addAcknowledgement(messageId, environment.getNowNanos());
        pendingKeyIndexes.clear(keyIndex);
      } else {
        client.updateLeader(partition, rejection);
        onFailure(rejection);
      }
    }

    @Override
    public void onFailure(Failure failure) {
      Client.requireExpected("message " + messageId, failure);
      client.scheduleRetry(this::send);
    }
  }
}
