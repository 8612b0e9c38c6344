package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Sources;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.Message;
import dev.pawl.verify.simulation.model.SourceLog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Generates one stream's messages, and restarts their producer at random. A named source resumes
 * from the marks while its old producer may still run; an ephemeral one abandons what is pending.
 */
public final class Source {
  private static final long MAX_RESTART_INTERVAL_MILLIS = 6_000;
  private static final long MAX_OLD_PRODUCER_MILLIS = 2_000;

  private final Workload workload;
  private final Environment environment;
  private final int streamId;
  private final boolean isNamed;
  private final Map<Integer, SourceLog> logsByPartition = new TreeMap<>();
  private final Map<Integer, ProducerLane> lanesByPartition = new TreeMap<>();
  private Client client;
  private long sourceId;
  private long epoch;
  private long lastSequence = Sources.NO_SEQUENCE;

  public Source(Workload workload, int streamId, boolean isNamed) {
    this.workload = workload;
    this.environment = workload.environment;
    this.streamId = streamId;
    this.isNamed = isNamed;
    this.client = workload.createClient();
  }

  public void start() {
    restartProducer();
    workload.repeat(workload.scenario.sendIntervalMillis(), this::sendBurst);
    workload.repeat(MAX_RESTART_INTERVAL_MILLIS, this::restartProducer);
  }

  /** Returns a message that the current producer still has to get acknowledged. */
  public Optional<Message> findPendingMessage() {
    return lanesByPartition.values().stream()
        .flatMap(lane -> lane.findPendingMessage().stream())
        .findFirst();
  }

  private void restartProducer() {
    environment.scheduleWithin(
        environment.drawLogUniform(1, MAX_OLD_PRODUCER_MILLIS), client::close);
    client = workload.createClient();
    long randomBits = environment.getRandom().nextLong();
    if (!isNamed || logsByPartition.isEmpty()) {
      sourceId = isNamed ? Sources.getNamedId("source") : Sources.getEphemeralId(randomBits);
      workload
          .topology
          .getPartitions(streamId)
          .forEach(id -> logsByPartition.put(id, new SourceLog()));
    }
    logsByPartition.forEach(
        (partition, log) ->
            lanesByPartition.put(
                partition, new ProducerLane(workload, client, partition, streamId, sourceId, log)));
    if (isNamed) {
      openLanes((int) randomBits);
    } else {
      lanesByPartition.values().forEach(ProducerLane::startEphemeral);
    }
  }

  /** A producer that was replaced while it asked for its epoch opens nothing. */
  private void openLanes(int randomBits) {
    Client opener = client;
    opener.callUntilSuccess(
        workload.topology.getPartitions(streamId).getFirst(),
        new GetSourceEpoch(),
        issued -> {
          if (opener.equals(client)) {
            epoch =
                Math.max(epoch + 1, Sources.createNamedEpoch(issued.elapsedMillis(), randomBits));
            lanesByPartition.values().forEach(lane -> lane.open(epoch));
          }
        });
  }

  private void sendBurst() {
    for (long count = environment.drawLogUniform(1, 12); count > 0; count--) {
      String key = workload.topology.drawKey(environment);
      int partition = workload.topology.getPartition(streamId, key);
      List<Message> messages = Objects.requireNonNull(logsByPartition.get(partition)).messages;
      long previousSequence =
          messages.isEmpty() ? Sources.NO_SEQUENCE : messages.getLast().sequence;
      lastSequence += environment.getRandom().nextInt(1, 4);
      GuestInput input =
          GuestInput.draw(environment, workload.history.getNextMessageId(), workload.scenario);
      Message message =
          new Message(streamId, sourceId, partition, previousSequence, lastSequence, key, input);
      message.createdAtNanos = environment.getNowNanos();
      workload.history.messages.add(message);
      messages.add(message);
    }
    lanesByPartition.values().forEach(ProducerLane::sendPending);
  }
}
