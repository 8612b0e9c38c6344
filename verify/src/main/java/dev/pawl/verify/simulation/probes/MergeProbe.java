package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.GuestVersion;
import dev.pawl.verify.simulation.model.InstanceId;
import dev.pawl.verify.simulation.workload.InstanceReader;
import dev.pawl.verify.simulation.workload.ReplayCall;
import dev.pawl.verify.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends bursts for one key to {@code digest-guest.wat}, whose deltas a leader merges within an
 * entry. Those of the main guest never merge, since it emits in every callback. After each burst,
 * the state must equal the model's, and a replay must match.
 */
public final class MergeProbe {
  /** The name of the tenant, and of its stream. */
  private static final String NAME = "digests";

  private static final List<String> MODULES = List.of("first", "second");
  private static final byte[] WASM =
      GuestVersion.compile(GuestVersion.readResource("digest-guest.wat"));
  private static final int STATE_BYTES = 32;
  private static final int MAX_BURST_LENGTH = 8;
  private static final long MAX_INTERVAL_MILLIS = 200;

  private final Workload workload;
  private final Environment environment;
  private final Client client;
  private final Map<String, byte[]> expectedStatesByKey = new HashMap<>();

  /** The states after each prefix of the current burst, the empty one included. */
  private final List<byte[]> prefixStates = new ArrayList<>();

  private int streamId;
  private long burstStartMillis;

  /** An expired burst's outcome is unknown, so later bursts use other keys. */
  private int expiredBurstCount;

  private boolean isFinished;

  public MergeProbe(Workload workload) {
    this.workload = workload;
    environment = workload.environment;
    client = workload.createClient();
  }

  public void start() {
    client.callUntilSuccess(Routing.CATALOG_GROUP, new CreateTenant(NAME), _ -> deployModule(0));
  }

  /** Returns whether the workload has stopped, and the last burst is checked. */
  public boolean isFinished() {
    return isFinished;
  }

  private void deployModule(int index) {
    if (index < MODULES.size()) {
      client.callUntilSuccess(
          Routing.CATALOG_GROUP,
          new DeployModule(NAME, NAME, MODULES.get(index), WASM, false)
              .withSliceCount(index == 0 ? workload.cluster.drawSliceCount() : null),
          _ -> deployModule(index + 1));
      return;
    }
    client.callUntilSuccess(
        Routing.CATALOG_GROUP,
        new DescribeStream(NAME, NAME),
        stream -> {
          streamId = stream.id();
          workload.probeStreamIds.add(streamId);
          startBurst();
        });
  }

  private void startBurst() {
    isFinished = workload.isStopped();
    if (isFinished) {
      return;
    }
    burstStartMillis = environment.getEpochMillis();
    String key = workload.topology.drawKey(environment) + "-" + expiredBurstCount;
    int partition = workload.topology.getPartition(streamId, key);
    long sourceId = Sources.getEphemeralId(environment.getRandom().nextLong());
    long[] inputs =
        environment.getRandom().longs(environment.drawLogUniform(2, MAX_BURST_LENGTH)).toArray();
    byte[] state = expectedStatesByKey.computeIfAbsent(key, _ -> new byte[STATE_BYTES]);
    prefixStates.clear();
    prefixStates.add(state.clone());
    for (long input : inputs) {
      applyInput(state, input);
      prefixStates.add(state.clone());
    }
    client.callUntilSuccess(
        partition,
        new GetSourceEpoch(),
        issued ->
            sendBurst(
                key,
                inputs.length,
                requestId -> {
                  WireWriter writer = new WireWriter();
                  Frames.writeHeader(writer, Frames.SEND, requestId, partition);
                  for (int index = 0; index < inputs.length; index++) {
                    long previous = index == 0 ? Sources.NO_SEQUENCE : index - 1;
                    MessageCursor.writeHeader(
                            writer, streamId, sourceId, issued.elapsedMillis(), previous, index, 0)
                        .writeString(key)
                        .writeSized(new WireWriter().writeLong(inputs[index]).toByteArray());
                  }
                  return writer.toByteArray();
                }));
  }

  private static void applyInput(byte[] state, long input) {
    long digest = Long.rotateLeft((input ^ Bytes.getLong(state, 0)) * 0x9e3779b97f4a7c15L, 29);
    Bytes.putLong(state, 0, digest);
    if ((input & 7) == 0) {
      Bytes.putLong(state, STATE_BYTES - Long.BYTES, digest);
    }
  }

  /** Repeats the whole frame until one attempt has no rejection. */
  private void sendBurst(String key, int messageCount, LongFunction<byte[]> encoder) {
    client.send(
        workload.topology.getPartition(streamId, key),
        encoder,
        new Client.Exchange() {
          private int answerCount;
          private @Nullable Failure firstRejection;

          @Override
          public boolean onFrame(byte[] frame) {
            SendResults.read(
                frame,
                (_, count, _, rejection) -> {
                  answerCount += count;
                  firstRejection = firstRejection == null ? rejection : firstRejection;
                });
            if (firstRejection != null) {
              onFailure(firstRejection);
            } else if (answerCount == messageCount) {
              checkState(new InstanceId(streamId, environment.drawElement(MODULES), key));
            }
            return firstRejection != null || answerCount == messageCount;
          }

          @Override
          public void onFailure(Failure failure) {
            if (failure.code() == ErrorCode.SOURCE_EXPIRED
                && environment.getEpochMillis() - burstStartMillis
                    >= Sources.MARK_RETENTION_MILLIS) {
              expiredBurstCount++;
              checkExpiredBurst(new InstanceId(streamId, environment.drawElement(MODULES), key));
              return;
            }
            Client.requireExpected("a burst for " + key, failure, ErrorCode.OUT_OF_ORDER);
            client.scheduleRetry(() -> sendBurst(key, messageCount, encoder));
          }
        });
  }

  private void checkExpiredBurst(InstanceId id) {
    GetInstance request = new GetInstance(streamId, id.module(), id.key());
    Consumer<byte[]> checkPrefix =
        state -> {
          Invariant.P2_STATE_EQUALS_REPLAY.require(
              prefixStates.stream().anyMatch(prefix -> Arrays.equals(prefix, state)),
              "the state of %s is that of no prefix of its expired burst",
              id);
          startBurst();
        };
    client.call(
        workload.topology.getPartition(id),
        request,
        instance -> checkPrefix.accept(instance.state()),
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.NOT_FOUND);
          if (failure.code() == ErrorCode.NOT_FOUND) {
            checkPrefix.accept(new byte[STATE_BYTES]);
          } else {
            client.scheduleRetry(() -> checkExpiredBurst(id));
          }
        });
  }

  private void checkState(InstanceId id) {
    client.callUntilSuccess(
        workload.topology.getPartition(id),
        new GetInstance(streamId, id.module(), id.key()),
        instance -> {
          Invariant.P2_STATE_EQUALS_REPLAY.require(
              Arrays.equals(instance.state(), expectedStatesByKey.get(id.key())),
              "the state of %s differs from that of its acknowledged bursts",
              id);
          checkReplay(id);
          client.scheduleWithin(MAX_INTERVAL_MILLIS, this::startBurst);
        });
  }

  private void checkReplay(InstanceId id) {
    ReplayInstance request = new ReplayInstance(streamId, id.module(), id.key());
    new ReplayCall(
            environment,
            client,
            workload.topology.getPartition(id),
            replay -> InstanceReader.requireMatch(id, replay),
            failure -> InstanceReader.isFinalReplayFailure(workload.cluster, request, failure))
        .startReplay(request);
  }
}
