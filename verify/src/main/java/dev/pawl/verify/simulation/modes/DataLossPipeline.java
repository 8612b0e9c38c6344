package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CatalogRequest.AcceptLoss;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A tenant of a {@link DataLossRun} whose streams forward each message in a chain. Its gateway
 * keeps sending new messages and repeating old ones, also while a loss is accepted. No message may
 * ever apply twice, and none may stay missing unless the streams are held.
 */
final class DataLossPipeline {
  static final byte[] GUEST = GuestVersion.compile(GuestVersion.readResource("pipeline.wat"));
  private static final long MAX_SEND_INTERVAL_MILLIS = 100;
  private static final int MAX_CHAIN_COUNT = 200;
  private static final int LAST_CHAIN_COUNT = 8;
  private static final long DRAIN_MILLIS = 2_000;
  private static final int MAX_DRAIN_COUNT = 30;

  private final Environment environment;
  private final Client client;
  private final Waiter waiter;
  private final String tenant;
  private final Routings routings;
  private final Map<String, Integer> streamIdsByName = new HashMap<>();
  private final List<PipelineMessage> messages = new ArrayList<>();
  private final List<PipelineMessage> roots = new ArrayList<>();
  private final long maxNewIntervalMillis;
  private int chainLimit = MAX_CHAIN_COUNT;
  private boolean isAuditing;
  private boolean isBeingReplaced;

  /** Creates the tenant and its streams, and starts to send. */
  DataLossPipeline(Environment environment, Cluster cluster, Waiter waiter, String tenant) {
    this.environment = environment;
    this.waiter = waiter;
    this.tenant = tenant;
    client = new Client(environment, cluster);
    call(Routing.CATALOG_GROUP, new CreateTenant(tenant));
    for (String name : PipelineHistory.STREAMS) {
      call(
          Routing.CATALOG_GROUP,
          new DeployModule(tenant, name, PipelineRun.MODULE, GUEST, false)
              .withSliceCount(cluster.drawSliceCount()));
    }
    listStreams().forEach(stream -> streamIdsByName.put(stream.name(), stream.id()));
    routings = cluster.getRoutings();
    // With few messages, a loss takes the sending or the application of only one.
    maxNewIntervalMillis = environment.drawLogUniform(MAX_SEND_INTERVAL_MILLIS, 4_000);
    sendNewChains();
    resendChains();
  }

  /**
   * Checks the outputs once the cluster has recovered.
   *
   * @return whether the pipeline is whole, and continues. Otherwise its streams were lost or held
   */
  boolean audit() {
    isAuditing = true;
    for (int drainCount = 0; drainCount < MAX_DRAIN_COUNT; drainCount++) {
      List<StreamDefinition> streams = listStreams();
      if (streams.size() < streamIdsByName.size()) {
        client.close();
        return false;
      }
      roots.forEach(this::send);
      environment.runFor(DRAIN_MILLIS);
      if (listStreams().stream().anyMatch(StreamDefinition::isHeldAfterLoss)) {
        checkHoldAndRelease();
        client.close();
        return false;
      } else if (listMissingMessages().isEmpty()) {
        isAuditing = false;
        chainLimit = roots.size() + MAX_CHAIN_COUNT;
        return true;
      }
    }
    List<PipelineMessage> missing = listMissingMessages();
    Invariant.NOTHING_REUSED_AFTER_LOSS.require(
        missing.isEmpty(), "%s is not held, but lacks %s", tenant, missing);
    return true;
  }

  /** Backs up the cluster, removes the tenant and restores it. Narrow streams get other slices. */
  void replaceByBackup(BackupOperator backups) {
    environment.runFor(environment.drawLogUniform(100, 3_000));
    String id = backups.createOneBackup();
    isBeingReplaced = true;
    call(Routing.CATALOG_GROUP, new RemoveTenant(tenant));
    backups.restoreBackup(id, tenant);
    // It has the hash keys of the restored streams.
    call(Routing.CATALOG_GROUP, new ExportCatalog());
    listStreams().forEach(stream -> streamIdsByName.put(stream.name(), stream.id()));
    isBeingReplaced = false;
    environment.addTrace(tenant + " is restored");
  }

  /** Sends a few more chains, and then only repeats until the next {@link #audit}. */
  void sendLastChains() {
    for (int count = 0; count < LAST_CHAIN_COUNT; count++) {
      addChain();
    }
    Invariant.P6_FORWARDED_ONCE.require(audit(), "%s is held with no accepted loss", tenant);
    chainLimit = roots.size();
  }

  void removeTenant() {
    isBeingReplaced = true;
    call(Routing.CATALOG_GROUP, new RemoveTenant(tenant));
    client.close();
  }

  private void checkHoldAndRelease() {
    environment.addTrace(tenant + " is held");
    var _ = listMissingMessages();
    // The release may apply a resent message twice, so only a new one is awaited.
    roots.clear();
    PipelineMessage root = addChain();
    int attemptCount = 0;
    while (listStreams().stream().anyMatch(StreamDefinition::isHeldAfterLoss)) {
      Invariant.PROGRESS.require(attemptCount++ < MAX_DRAIN_COUNT, "%s stays held", tenant);
      AcceptLoss request = new AcceptLoss(tenant);
      // It is refused if the check ends between its change id and its attempt.
      client.call(
          Routing.CATALOG_GROUP,
          request,
          _ -> {},
          failure -> Client.requireExpected(request, failure, ErrorCode.GENERATION_MISMATCH));
      environment.runFor(DRAIN_MILLIS);
    }
    int drainCount = 0;
    while (!readAppliedIds().contains(messages.size() - 1)) {
      Invariant.PROGRESS.require(
          drainCount++ < MAX_DRAIN_COUNT, "%s of the released %s has no end", root, tenant);
      send(root);
      environment.runFor(DRAIN_MILLIS);
    }
  }

  private List<PipelineMessage> listMissingMessages() {
    Set<Integer> appliedIds = new HashSet<>();
    for (int id : readAppliedIds()) {
      Invariant.NOTHING_REUSED_AFTER_LOSS.require(
          appliedIds.add(id), "%s has applied %s twice", tenant, messages.get(id));
    }
    return messages.stream().filter(message -> !appliedIds.contains(message.id)).toList();
  }

  private List<Integer> readAppliedIds() {
    List<Integer> ids = new ArrayList<>();
    for (String name : PipelineHistory.STREAMS) {
      for (int partition : routings.listPartitions(getStreamId(name))) {
        OutputPage page;
        long cursor = 0;
        do {
          page = call(partition, new ReadOutputs(getStreamId(name), null, cursor, 0));
          for (Output output : page.outputs()) {
            ids.add(Bytes.getInt(output.payload(), Integer.BYTES));
          }
          cursor = page.nextCursor();
        } while (cursor < page.lastSequence());
      }
    }
    return ids;
  }

  private void sendNewChains() {
    if (!isAuditing && roots.size() < chainLimit) {
      send(addChain());
    }
    client.scheduleWithin(maxNewIntervalMillis, this::sendNewChains);
  }

  /** Prefers the newest, which a loss is most likely to take. */
  private void resendChains() {
    if (!roots.isEmpty()) {
      send(roots.get(roots.size() - (int) environment.drawLogUniform(1, roots.size())));
    }
    client.scheduleWithin(MAX_SEND_INTERVAL_MILLIS, this::resendChains);
  }

  /** The root has a key of its own, so that one sequence identifies it. */
  private PipelineMessage addChain() {
    PipelineMessage parent = null;
    for (String stream : PipelineHistory.STREAMS) {
      String key =
          parent == null
              ? "root-" + messages.size()
              : Character.toString('A' + environment.getRandom().nextInt(8));
      PipelineMessage message = new PipelineMessage(messages.size(), stream, key, parent);
      messages.add(message);
      (parent == null ? roots : parent.children).add(message);
      parent = message;
    }
    return roots.getLast();
  }

  private void send(PipelineMessage root) {
    if (isBeingReplaced) {
      return;
    }
    int streamId = getStreamId(root.stream);
    int partition = routings.getPartition(streamId, root.key);
    client.send(
        partition,
        requestId -> {
          WireWriter frame =
              Frames.writeHeader(new WireWriter(), Frames.SEND, requestId, partition);
          long none = Sources.NO_SEQUENCE;
          MessageCursor.writeHeader(frame, streamId, Sources.SEQUENCED_ID, none, none, 1, 0);
          return frame.writeString(root.key).writeSized(root.encode()).toByteArray();
        },
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            if (isBeingReplaced || streamId != getStreamId(root.stream)) {
              return;
            }
            Client.requireExpected(root, failure);
            if (isAuditing) {
              client.scheduleRetry(() -> send(root));
            }
          }
        });
  }

  private int getStreamId(String name) {
    return requireNonNull(streamIdsByName.get(name));
  }

  private List<StreamDefinition> listStreams() {
    return call(Routing.CATALOG_GROUP, new ListStreams(null)).streams().stream()
        .filter(stream -> stream.tenant().equals(tenant))
        .toList();
  }

  private <R extends Record> R call(int groupId, Request<R> request) {
    return client.callAndWait(groupId, request, waiter);
  }
}
