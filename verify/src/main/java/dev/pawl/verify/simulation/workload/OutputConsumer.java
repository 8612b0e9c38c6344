package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.History.Page;
import java.util.List;

/**
 * Reads one subscription in one partition with its own cursor, and commits it now and then. After a
 * restart it has no cursor, and reads from the stored one.
 */
public final class OutputConsumer {
  private static final int WAIT_MILLIS = 250;
  private static final long MAX_RESTART_INTERVAL_MILLIS = 2_500;

  private final Workload workload;
  private final Environment environment;
  private final int streamId;
  private final String subscription;
  private final int partition;
  private final long maxPauseMillis;
  private Client client;
  private long cursor;
  private long checkedPosition;
  private long confirmedCursor;
  private long highestSentCursor;
  private long drainedAtNanos;

  public OutputConsumer(Workload workload, int streamId, String subscription, int partition) {
    this.workload = workload;
    this.environment = workload.environment;
    this.streamId = streamId;
    this.subscription = subscription;
    this.partition = partition;
    this.maxPauseMillis = environment.drawLogUniform(20, 300);
    this.client = workload.createClient();
  }

  public void start() {
    readPage();
    workload.repeat(MAX_RESTART_INTERVAL_MILLIS, this::restart);
  }

  /** Returns whether it has read every output that was committed at {@code timeNanos}. */
  public boolean hasDrained(long timeNanos) {
    return drainedAtNanos > timeNanos;
  }

  private void restart() {
    client.close();
    client = workload.createClient();
    cursor = PartitionRequest.STORED_CURSOR;
    readPage();
  }

  private void readPage() {
    int waitMillis = environment.drawBoolean(0.3) ? 0 : WAIT_MILLIS;
    ReadOutputs request =
        new ReadOutputs(streamId, subscription, cursor, waitMillis, checkedPosition);
    long startNanos = environment.getNowNanos();
    client.call(
        partition,
        request,
        result -> onPage(request, startNanos, result),
        failure -> {
          Client.requireExpected(request, failure);
          client.scheduleRetry(this::readPage);
        });
  }

  private void onPage(ReadOutputs request, long startNanos, OutputPage page) {
    page.outputs().stream()
        .filter(output -> output.stream().equals(TenantChurn.NAME))
        .forEach(workload.cluster.getProbeTimes()::addOutput);
    List<Output> outputs =
        page.outputs().stream()
            .filter(output -> !output.stream().equals(TenantChurn.NAME))
            .toList();
    OutputPage result =
        new OutputPage(
            outputs,
            page.nextCursor(),
            page.lastSequence(),
            page.startCursor(),
            page.checkedPosition(),
            page.subscriptionId());
    for (Output output : outputs) {
      workload.history.addDelivery(workload.topology.getStream(output.stream()).id(), output);
    }
    boolean isStored = cursor == PartitionRequest.STORED_CURSOR;
    boolean isLinearizable = request.waitMillis() == 0;
    workload.history.pages.add(
        new Page(
            streamId,
            partition,
            isStored ? confirmedCursor : cursor,
            isStored ? highestSentCursor : cursor,
            isLinearizable,
            new Interval(startNanos, environment.getNowNanos()),
            result));
    cursor = result.nextCursor();
    checkedPosition = result.checkedPosition();
    if (isLinearizable && cursor >= result.lastSequence()) {
      drainedAtNanos = startNanos;
    }
    // An idle consumer would commit this cursor a few polls later, while a quota holds up intake.
    boolean isCommitDue =
        workload.isStopped() && page.outputs().isEmpty() && cursor > highestSentCursor;
    if (cursor > confirmedCursor && (environment.drawBoolean(0.3) || isCommitDue)) {
      commitCursor();
    }
    client.scheduleWithin(maxPauseMillis, this::readPage);
  }

  private void commitCursor() {
    CommitCursor request = new CommitCursor(streamId, subscription, cursor);
    highestSentCursor = Math.max(highestSentCursor, cursor);
    client.call(
        partition,
        request,
        _ -> confirmedCursor = Math.max(confirmedCursor, request.cursor()),
        failure -> Client.requireExpected(request, failure));
  }

  @Override
  public String toString() {
    return "subscription %d/%s in partition %d at cursor %d"
        .formatted(streamId, subscription, partition, cursor);
  }
}
