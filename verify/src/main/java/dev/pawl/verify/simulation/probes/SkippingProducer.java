package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestVersion;
import java.util.BitSet;

/**
 * A named source of its own tenant that gives up after any failure, opens again, and may skip the
 * failed sequence. Each open must show exactly which of the earlier sequences were applied.
 */
public final class SkippingProducer {
  private static final String TENANT = "skipping";
  private static final String STREAM = "s";
  private static final String KEY = "k";
  private static final long SOURCE_ID = Sources.getNamedId("skipping");
  private static final long MAX_PAUSE_MILLIS = 400;
  private static final byte[] GUEST =
      GuestVersion.compile(GuestVersion.readResource("erasure.wat"));

  private final Environment environment;
  private final Client client;
  private final int streamId;
  private final int partition;
  private final BitSet appliedSequences = new BitSet();
  private int lastSequence = -1;
  private long epoch;

  public SkippingProducer(Environment environment, Cluster cluster, Waiter waiter) {
    this.environment = environment;
    client = new Client(environment, cluster);
    client.callAndWait(Routing.CATALOG_GROUP, new CreateTenant(TENANT), waiter);
    client.callAndWait(
        Routing.CATALOG_GROUP,
        new DeployModule(TENANT, STREAM, "m", GUEST, false)
            .withSliceCount(cluster.drawSliceCount()),
        waiter);
    streamId =
        client.callAndWait(Routing.CATALOG_GROUP, new DescribeStream(TENANT, STREAM), waiter).id();
    partition = cluster.getRoutings().getPartition(streamId, KEY);
  }

  /** Ends after as many opens as a source keeps gaps. */
  public void openSource() {
    if (epoch < Limits.MAX_GAPS_PER_SOURCE) {
      client.callUntilSuccess(
          partition, new OpenSource(streamId, SOURCE_ID, ++epoch, null), this::onOpened);
    }
  }

  public void stop() {
    client.close();
  }

  private void onOpened(SourceMark mark) {
    // The open has fenced the last message, whose answer may have been lost.
    if (lastSequence >= 0 && mark.sequence() == lastSequence) {
      appliedSequences.set(lastSequence);
    }
    for (int sequence = 0; sequence <= lastSequence; sequence++) {
      boolean isDuplicate =
          sequence <= mark.sequence() && !SequenceGap.isInAny(mark.gaps(), sequence);
      Invariant.SEQUENCES_APPLY_ONCE.require(
          isDuplicate == appliedSequences.get(sequence),
          "%s is wrong about sequence %d; the applied ones are %s",
          mark,
          sequence,
          appliedSequences);
    }
    lastSequence += environment.getRandom().nextInt(3);
    sendNext(mark.sequence(), epoch | Sources.FIRST_OF_OPEN);
  }

  private void sendNext(long previousSequence, long epochField) {
    int sequence = ++lastSequence;
    client.send(
        partition,
        requestId -> {
          WireWriter frame =
              Frames.writeHeader(new WireWriter(), Frames.SEND, requestId, partition);
          MessageCursor.writeHeader(
              frame, streamId, SOURCE_ID, epochField, previousSequence, sequence, 0);
          return frame.writeString(KEY).writeString("E" + KEY).toByteArray();
        },
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            SendResults.read(
                frame,
                (_, _, _, rejection) -> {
                  if (rejection == null) {
                    onAcknowledged(sequence);
                  } else {
                    onFailure(rejection);
                  }
                });
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            // A deposed leader may not know the last open or message.
            Client.requireExpected(
                TENANT, failure, ErrorCode.OUT_OF_ORDER, ErrorCode.SOURCE_EXPIRED);
            client.updateLeader(partition, failure);
            client.scheduleRetry(SkippingProducer.this::openSource);
          }
        });
  }

  private void onAcknowledged(int sequence) {
    appliedSequences.set(sequence);
    client.scheduleWithin(
        MAX_PAUSE_MILLIS,
        environment.drawBoolean(0.3) ? this::openSource : () -> sendNext(sequence, epoch));
  }
}
