package dev.pawl.engine.instances;

import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EvictInstances;
import dev.pawl.protocol.PartitionRequest.FindConflicts;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.RetireVersions;

/** Reads, lists, writes and migrates instances. It provides the {@link InstanceRequests}. */
public final class InstancesFeature implements Feature {
  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    Callbacks callbacks = term.services().get(Callbacks.class);
    StorageQuotas quotas = term.services().get(StorageQuotas.class);
    InstanceRequests instances =
        term.services()
            .provide(
                new InstanceRequests(
                    term.partitionId(),
                    term.state(),
                    term.requestQueue(),
                    loop.directory(),
                    callbacks));
    PutRequests puts =
        new PutRequests(
            term.state(),
            term.log(),
            term.readiness(),
            term.requestQueue(),
            loop.directory(),
            loop.scheduler(),
            instances,
            quotas);
    RequestQueue queue = term.requestQueue();
    RequestRouter requests = term.requests();
    requests.addForStream(GetInstance.class, GetInstance::streamId, instances::getInstance);
    requests.addForStream(
        ChangeInstance.class, ChangeInstance::streamId, instances::changeInstance);
    requests.addForStream(FindConflicts.class, FindConflicts::streamId, puts::findConflicts);
    requests.addForStream(PutInstances.class, PutInstances::streamId, puts::putInstances);
    requests.addForStream(
        ListInstances.class,
        ListInstances::streamId,
        (call, stream, request) ->
            queue.submit(
                call,
                stream,
                new InstanceListing(
                        loop.scheduler(),
                        callbacks,
                        instances,
                        openScan(term, request.pageToken()),
                        call,
                        request)
                    ::runStep));
    requests.addForStream(
        MigrateInstances.class,
        MigrateInstances::streamId,
        (call, stream, request) ->
            queue.submit(
                call,
                stream,
                new InstanceMigration(
                        term.state(),
                        term.readiness(),
                        loop.scheduler(),
                        callbacks,
                        openScan(term, request.pageToken()),
                        call,
                        request)
                    ::runStep));
    requests.addForStream(
        RetireVersions.class,
        RetireVersions::streamId,
        (call, stream, request) ->
            queue.submit(
                call,
                stream,
                new VersionRetirement(
                        term.state(),
                        term.readiness(),
                        loop.scheduler(),
                        callbacks,
                        openScan(term, request.pageToken()),
                        call,
                        request)
                    ::runStep));
    requests.addForStream(
        EvictInstances.class,
        EvictInstances::streamId,
        (call, stream, request) ->
            queue.submit(
                call,
                stream,
                new InstanceEviction(
                        term.state(),
                        term.readiness(),
                        loop.scheduler(),
                        callbacks,
                        openScan(term, request.pageToken()),
                        call,
                        request)
                    ::runStep));
  }

  private static InstanceScan openScan(LeaderScope term, byte[] pageToken) {
    return new InstanceScan(term.replica(), term.state(), term.waiting(), pageToken);
  }
}
