package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PartitionRequest.Usage;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import java.util.List;

/**
 * Moves the outputs and dead letters of one stream and partition into a {@link PipelineHistory}, in
 * rounds, and checks the size of its backlog after each.
 */
final class PipelineReader {
  private final Environment environment;
  private final Client client;
  private final PipelineHistory history;
  private final StreamDefinition stream;
  private final int partition;
  private final long maxBacklogBytes;
  private final long maxPauseMillis;
  private long cursor;
  private long roundStartNanos;
  private long drainedAtNanos;
  private boolean hasReadAnything;

  PipelineReader(
      Environment environment,
      Cluster cluster,
      PipelineHistory history,
      StreamDefinition stream,
      int partition,
      long maxBacklogBytes) {
    this.environment = environment;
    this.history = history;
    this.stream = stream;
    this.partition = partition;
    this.maxBacklogBytes = maxBacklogBytes;
    client = new Client(environment, cluster);
    maxPauseMillis = environment.drawLogUniform(50, 400);
  }

  /** Returns whether a round that began after {@code timeNanos} found nothing, and no backlog. */
  boolean hasDrainedSince(long timeNanos) {
    return drainedAtNanos > timeNanos;
  }

  void startRound() {
    roundStartNanos = environment.getNowNanos();
    client.callUntilSuccess(
        partition,
        new ReadOutputs(stream.id(), Subscription.DEFAULT_NAME, cursor, 0),
        this::onOutputs);
  }

  private void onOutputs(OutputPage page) {
    page.outputs().forEach(history::addOutput);
    hasReadAnything = !page.outputs().isEmpty();
    if (hasReadAnything) {
      cursor = page.nextCursor();
      client.callUntilSuccess(
          partition,
          new CommitCursor(stream.id(), Subscription.DEFAULT_NAME, cursor),
          _ -> readDeadLetters());
    } else {
      readDeadLetters();
    }
  }

  private void readDeadLetters() {
    client.callUntilSuccess(
        partition,
        new ListDeadLetters(stream.id(), 0),
        page -> {
          hasReadAnything |= !page.deadLetters().isEmpty();
          page.deadLetters().forEach(letter -> history.addDeadLetter(stream.name(), letter));
          discard(page.deadLetters());
        });
  }

  private void discard(List<DeadLetter> letters) {
    if (letters.isEmpty()) {
      client.callUntilSuccess(partition, new GetUsage(stream.id()), this::onUsage);
      return;
    }
    ResubmitDeadLetter request =
        new ResubmitDeadLetter(stream.id(), letters.getFirst().sequence(), true);
    client.call(
        partition,
        request,
        _ -> discard(letters.subList(1, letters.size())),
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.NOT_FOUND);
          discard(List.of());
        });
  }

  private void onUsage(Usage usage) {
    long backlogBytes = usage.streams().stream().mapToLong(StreamUsage::backlogBytes).sum();
    Invariant.OUTBOXES_ARE_BOUNDED.require(
        backlogBytes >= 0 && backlogBytes <= maxBacklogBytes,
        "%s has a backlog of %d bytes, and the bound is %d",
        this,
        backlogBytes,
        maxBacklogBytes);
    if (backlogBytes == 0 && !hasReadAnything) {
      drainedAtNanos = roundStartNanos;
    }
    client.scheduleWithin(maxPauseMillis, this::startRound);
  }

  @Override
  public String toString() {
    return "stream " + stream.name() + " in partition " + partition;
  }
}
