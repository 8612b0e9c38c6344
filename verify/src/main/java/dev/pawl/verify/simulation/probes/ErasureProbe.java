package dev.pawl.verify.simulation.probes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Operator;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Erases keys of its own tenant under faults, between the messages of keys that stay. Its second
 * stream has no module until the end, so forwarded messages wait in outboxes. Each payload is a
 * command of {@code erasure.wat} and a key.
 */
public final class ErasureProbe {
  private static final String TENANT = "erasing";
  private static final String STREAM = "p";
  private static final String BLOCKED_STREAM = "q";
  private static final String MODULE = "copy";
  private static final String ERASED_PREFIX = "erased-";
  private static final String KEPT_PREFIX = "kept-";
  static final byte[] GUEST = GuestVersion.compile(GuestVersion.readResource("erasure.wat"));
  private static final int CONCURRENT_KEY_COUNT = 3;
  private static final long MAX_PAUSE_MILLIS = 1_000;

  private final Environment environment;
  private final PurgeCheck purgeCheck;
  private final Waiter waiter;
  private final Client client;
  private final Routings routings;
  private final int streamId;
  private final int blockedStreamId;
  private final List<String> keptPayloads = new ArrayList<>();
  private int lastKeyNumber;
  private int activeKeyCount = CONCURRENT_KEY_COUNT;
  private boolean isStopped;

  public ErasureProbe(Environment environment, Cluster cluster, Operator operator, Waiter waiter) {
    this.environment = environment;
    this.waiter = waiter;
    purgeCheck = new PurgeCheck(environment, cluster, operator);
    client = new Client(environment, cluster);
    routings = cluster.getRoutings();
    callCatalog(new CreateTenant(TENANT));
    streamId = deployGuest(STREAM, cluster.drawSliceCount());
    blockedStreamId = deployGuest(BLOCKED_STREAM, cluster.drawSliceCount());
    callCatalog(new RemoveModule(TENANT, BLOCKED_STREAM, MODULE));
  }

  public void start() {
    for (int count = 0; count < CONCURRENT_KEY_COUNT; count++) {
      startKey();
    }
  }

  /** Call it once the faults have ended. It also removes the tenant. */
  public void stopAndCheck() {
    isStopped = true;
    waiter.waitUntil(() -> activeKeyCount == 0, () -> "an erasure is pending");
    purgeCheck.checkAbsentAtDeadline(ERASED_PREFIX);
    deployGuest(BLOCKED_STREAM, null);
    environment.runFor(5 * MAX_PAUSE_MILLIS);
    List<String> payloads = new ArrayList<>();
    for (int id : List.of(streamId, blockedStreamId)) {
      for (int partition : routings.listPartitions(id)) {
        List<List<String>> answers = new ArrayList<>();
        readPayloads(partition, id, answers::add);
        waiter.waitUntil(() -> !answers.isEmpty(), () -> "a read of the erasure probe is pending");
        payloads.addAll(answers.getFirst());
      }
    }
    Collections.sort(payloads);
    Collections.sort(keptPayloads);
    Invariant.ERASURE_IS_EXACT.require(
        payloads.equals(keptPayloads), "%s are left, but %s are expected", payloads, keptPayloads);
    callCatalog(new RemoveTenant(TENANT));
    purgeCheck.checkAbsentAtDeadline(KEPT_PREFIX);
  }

  private void startKey() {
    if (isStopped) {
      activeKeyCount--;
      return;
    }
    String key = ERASED_PREFIX + ++lastKeyNumber;
    send(key, 0, "S" + key, () -> sendOrErase(key, 1));
  }

  private void sendOrErase(String key, long sequence) {
    String command = environment.drawElement(List.of("S", "S", "T"));
    String keptKey = KEPT_PREFIX + ++lastKeyNumber;
    Runnable next = () -> sendOrErase(key, sequence + 1);
    switch (environment.getRandom().nextInt(6)) {
      case 0 -> client.scheduleWithin(MAX_PAUSE_MILLIS, () -> eraseFrom(0, key));
      case 1 -> send(keptKey, 0, "F" + key, next);
      case 2, 3 -> send(key, sequence, command + key, next);
      default -> {
        keptPayloads.add(command + keptKey);
        if (command.equals("S")) {
          keptPayloads.add("E" + keptKey);
        }
        send(keptKey, 0, command + keptKey, next);
      }
    }
  }

  /**
   * Erases the key of the blocked stream in each partition from this one on, and then the other.
   */
  private void eraseFrom(int index, String key) {
    List<Integer> partitions = routings.listPartitions(List.of(streamId, blockedStreamId));
    if (index < partitions.size()) {
      client.callUntilSuccess(
          partitions.get(index),
          new EraseKey(blockedStreamId, key),
          _ -> eraseFrom(index + 1, key));
    } else {
      // The resend must still be a duplicate.
      client.callUntilSuccess(
          getPartition(key),
          new EraseKey(streamId, key),
          _ -> send(key, 0, "S" + key, () -> checkInvisible(key)));
    }
  }

  private void checkInvisible(String key) {
    GetInstance request = new GetInstance(streamId, MODULE, key);
    client.call(
        getPartition(key),
        request,
        _ -> {
          throw Invariant.ERASURE_IS_EXACT.createViolation("%s has an instance", key);
        },
        failure -> {
          Client.requireExpected(request, failure, ErrorCode.NOT_FOUND);
          readPayloads(
              getPartition(key),
              streamId,
              payloads -> {
                Invariant.ERASURE_IS_EXACT.require(
                    payloads.stream().noneMatch(it -> it.endsWith(key)),
                    "%s is in %s",
                    key,
                    payloads);
                startKey();
              });
        });
  }

  /** Reads a stream's outputs and dead letters in one partition. Each kind fits in a page. */
  private void readPayloads(int partition, int id, Consumer<List<String>> callback) {
    List<String> payloads = new ArrayList<>();
    client.callUntilSuccess(
        partition,
        new ReadOutputs(id, null, 0, 0),
        page -> {
          page.outputs().forEach(it -> payloads.add(new String(it.payload(), UTF_8)));
          client.callUntilSuccess(
              partition,
              new ListDeadLetters(id, 0),
              letters -> {
                letters.deadLetters().forEach(it -> payloads.add(new String(it.input(), UTF_8)));
                callback.accept(payloads);
              });
        });
  }

  private void send(String key, long sequence, String payload, Runnable onAcknowledged) {
    int partition = getPartition(key);
    client.send(
        partition,
        requestId -> {
          WireWriter frame =
              Frames.writeHeader(new WireWriter(), Frames.SEND, requestId, partition);
          MessageCursor.writeHeader(
              frame,
              streamId,
              Sources.SEQUENCED_ID,
              Sources.NO_SEQUENCE,
              Sources.NO_SEQUENCE,
              sequence,
              0);
          return frame.writeString(key).writeString(payload).toByteArray();
        },
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            SendResults.read(
                frame,
                (_, _, _, rejection) ->
                    Optional.ofNullable(rejection)
                        .ifPresentOrElse(this::onFailure, onAcknowledged));
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            Client.requireExpected(payload, failure);
            client.updateLeader(partition, failure);
            client.scheduleRetry(() -> send(key, sequence, payload, onAcknowledged));
          }
        });
  }

  private int getPartition(String key) {
    return routings.getPartition(streamId, key);
  }

  private int deployGuest(String stream, @Nullable Integer sliceCount) {
    callCatalog(new DeployModule(TENANT, stream, MODULE, GUEST, false).withSliceCount(sliceCount));
    return callCatalog(new DescribeStream(TENANT, stream)).id();
  }

  private <R extends Record> R callCatalog(Request<R> request) {
    return client.callAndWait(Routing.CATALOG_GROUP, request, waiter);
  }
}
