package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestVersion;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Acts as a client with a wrong map of slices. Its foreign keys follow keys that the partition
 * accepts, since such messages skip the checks of admission.
 */
public final class MisroutingProbe {
  private static final String NAME = "misrouted";
  private static final long MAX_INTERVAL_MILLIS = 1_000;
  private static final byte[] GUEST =
      GuestVersion.compile(GuestVersion.readResource("digest-guest.wat"));

  private final Workload workload;
  private final Client client;
  private final int streamId;

  public MisroutingProbe(Workload workload, Waiter waiter) {
    this.workload = workload;
    client = workload.createClient();
    client.callAndWait(Routing.CATALOG_GROUP, new CreateTenant(NAME), waiter);
    client.callAndWait(
        Routing.CATALOG_GROUP,
        new DeployModule(NAME, NAME, NAME, GUEST, false)
            .withSliceCount(workload.cluster.drawSliceCount()),
        waiter);
    streamId =
        client.callAndWait(Routing.CATALOG_GROUP, new DescribeStream(NAME, NAME), waiter).id();
    workload.probeStreamIds.add(streamId);
  }

  public void start() {
    workload.repeat(MAX_INTERVAL_MILLIS, this::probePartition);
  }

  private void probePartition() {
    int partition = workload.environment.drawElement(workload.topology.getPartitions());
    if (!workload.topology.getPartitions(streamId).contains(partition)) {
      var request = new ListInstances(streamId, NAME, Bytes.EMPTY);
      client.call(
          partition,
          request,
          _ -> {
            throw Invariant.KEYS_STAY_IN_SLICES.createViolation(
                "partition %d has no slice of stream %d, but listed it", partition, streamId);
          },
          failure -> Client.requireExpected(request, failure, ErrorCode.MOVED));
    }
    client.call(
        partition,
        new GetSourceEpoch(),
        issued -> sendKeys(partition, issued.elapsedMillis()),
        failure -> Client.requireExpected(NAME, failure));
  }

  /** Sends the partition's own keys first. Each instance exists after the first round. */
  private void sendKeys(int partition, long epoch) {
    Predicate<String> isOwn = key -> workload.topology.getPartition(streamId, key) == partition;
    List<String> keys =
        Stream.of("a", "b", "c", "d", "e", "f")
            .sorted(Comparator.comparing(isOwn.negate()::test))
            .toList();
    long sourceId = Sources.getEphemeralId(workload.environment.getRandom().nextLong());
    client.send(
        partition,
        requestId -> {
          WireWriter frame =
              Frames.writeHeader(new WireWriter(), Frames.SEND, requestId, partition);
          for (int index = 0; index < keys.size(); index++) {
            MessageCursor.writeHeader(frame, streamId, sourceId, epoch, index - 1, index, 0)
                .writeString(keys.get(index))
                .writeString(NAME);
          }
          return frame.toByteArray();
        },
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            SendResults.read(
                frame,
                (first, count, _, rejection) -> {
                  for (String key : keys.subList(first, first + count)) {
                    Invariant.KEYS_STAY_IN_SLICES.require(
                        isOwn.test(key)
                            ? rejection == null || rejection.code() != ErrorCode.MOVED
                            : rejection != null,
                        "partition %d answered key %s of partition %d with %s",
                        partition,
                        key,
                        workload.topology.getPartition(streamId, key),
                        String.valueOf(rejection));
                  }
                });
            return false;
          }

          @Override
          public void onFailure(Failure failure) {
            Client.requireExpected(keys, failure);
          }
        });
  }
}
