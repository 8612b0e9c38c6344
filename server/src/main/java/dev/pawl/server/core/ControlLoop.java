package dev.pawl.server.core;

import dev.pawl.control.audit.AuditReporter;
import dev.pawl.control.audit.ChangeDescriber;
import dev.pawl.control.blob.BlobStager;
import dev.pawl.control.blob.NodeBlobs;
import dev.pawl.control.blob.StreamHosts;
import dev.pawl.control.bootstrap.AddressProposals;
import dev.pawl.control.bootstrap.ClusterBootstrap;
import dev.pawl.control.bootstrap.VersionCheck;
import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogMachine;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.CopyAdoption;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.control.controller.Controller;
import dev.pawl.control.controller.TakeoverVotes;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.CatalogFetcher;
import dev.pawl.control.node.CatalogSource;
import dev.pawl.control.node.ClockService;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.node.RefusalNotifier;
import dev.pawl.control.node.ReportRoutes;
import dev.pawl.control.node.Reporter;
import dev.pawl.control.node.StopCoordinator;
import dev.pawl.control.recovery.DiskRollbackDetector;
import dev.pawl.control.recovery.EpochFence;
import dev.pawl.control.recovery.EpochStarter;
import dev.pawl.control.recovery.MembershipCheck;
import dev.pawl.control.recovery.OverrideService;
import dev.pawl.control.recovery.OverrideStore;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.control.service.CatalogService;
import dev.pawl.control.status.ReplicaEventLog;
import dev.pawl.control.status.StatusService;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.Operation;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.ReplicaListener;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.StateMachine;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.SettledMembership;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loop 0: the catalog's replica, its copy for the other loops, and the controller. */
final class ControlLoop implements NodeLoop {
  private static final Logger LOG = LoggerFactory.getLogger(ControlLoop.class);

  /** What exists only while this node leads the catalog. */
  private record Leadership(CatalogService service, Controller controller) {}

  private final NodeSettings settings;
  private final NodeEnvironment environment;
  private final RandomGenerator random;
  private final PartitionLoopSet partitionLoops;
  private final ModuleCache modules;
  private final ReplicaEventLog eventLog;
  private final RequestErrors requestErrors;
  private final Timers timers;
  private final PeerMessenger peers;
  private final ReplicaHost host;
  private final IdentityStore identities;
  private final OverrideStore overrides;
  private final CatalogCopy catalogCopy;
  private final AuditReporter auditReporter;
  private final StreamHosts hosts;
  private final NodeBlobs blobs;
  private final CatalogFetcher fetcher;
  private final ClusterBootstrap clusterBootstrap;
  private final EpochFence fence;
  private final MembershipCheck membershipCheck;
  private final DiskRollbackDetector diskRollbackDetector;
  private final ClockService clockService;
  private final RefusalNotifier refusals;
  private final NodeRequestRouter nodeRequests;
  private final ModuleValidator validator;
  private final ReportRoutes reportRoutes;
  private final Reporter reporter;
  private @Nullable CatalogMachine machine;
  private @Nullable Leadership leadership;
  private Catalog previousCatalog = Catalog.EMPTY;
  private long publishedVersion;
  private boolean isPublishedAsCurrent;
  private long membershipRevision;
  private volatile boolean isCertificateExpired;
  private volatile long cachedEntryBytes;

  ControlLoop(
      NodeSettings settings,
      long bootId,
      NodeEnvironment environment,
      LoopResources resources,
      PartitionLoopSet partitionLoops,
      ModuleCache modules,
      ReplicaEventLog eventLog,
      RequestErrors requestErrors) {
    this.requestErrors = requestErrors;
    this.eventLog = eventLog;
    this.settings = settings;
    this.environment = environment;
    this.random = resources.random();
    this.partitionLoops = partitionLoops;
    this.modules = modules;
    NodeSpec self = settings.spec();
    timers = new Timers(environment.getClock());
    peers =
        new PeerMessenger(
            self, bootId, resources.executor(), timers, resources.transport(), new PeerHandler());
    CatalogEvents events = new CatalogEvents();
    host =
        new ReplicaHost(
            self.id(),
            bootId,
            settings.replication(),
            environment.getClock(),
            random,
            resources.storage(),
            peers::sendReplicationFrame,
            events,
            events);
    identities =
        new IdentityStore(
            self, bootId, partitionLoops.getLoopCount(), resources.storage(), environment);
    overrides = new OverrideStore(resources.storage());
    catalogCopy = new CatalogCopy(self.id(), peers, timers, this::onCatalogChanged);
    hosts = new StreamHosts(self.id());
    blobs =
        new NodeBlobs(
            self.id(),
            environment.getBlobChunkBytes(),
            environment.openBlobStore(resources.executor()),
            hosts,
            catalogCopy,
            peers,
            timers);
    fetcher = new CatalogFetcher(self.id(), identities, catalogCopy, peers, timers);
    fence = new EpochFence(catalogCopy);
    membershipCheck =
        new MembershipCheck(self, identities, catalogCopy, fence, host, peers, resources.storage());
    clusterBootstrap =
        new ClusterBootstrap(
            self.id(),
            identities,
            catalogCopy,
            host,
            peers,
            timers,
            random,
            membershipCheck::getAwaitedNodeIds);
    diskRollbackDetector =
        new DiskRollbackDetector(
            self.id(),
            identities,
            catalogCopy,
            host,
            partitionLoops,
            peers,
            resources.storage(),
            timers,
            environment.getClock());
    StatusService statusService =
        new StatusService(
            self,
            identities,
            overrides,
            catalogCopy,
            host,
            membershipCheck,
            fence,
            diskRollbackDetector,
            partitionLoops,
            peers,
            timers,
            environment::getProcessUsage,
            resources.storage(),
            environment.getClock(),
            environment.hasQuarantinedData(),
            settings.control().maxClusterVersion(),
            blobs::getStatus,
            environment::listOldClients,
            requestErrors);
    clockService = new ClockService(identities, catalogCopy, peers, timers, environment.getClock());
    refusals =
        new RefusalNotifier(
            catalogCopy::getCatalog, this::broadcastNotice, timers, resources.executor());
    partitionLoops.setRefusalReporter(refusals::queueScope);
    auditReporter = new AuditReporter(catalogCopy, timers, resources.storage());
    nodeRequests =
        new NodeRequestRouter(
            environment,
            partitionLoops,
            refusals,
            identities,
            new AddressProposals(identities, clusterBootstrap),
            catalogCopy,
            new CatalogSource(catalogCopy, timers),
            blobs,
            modules,
            timers,
            clusterBootstrap,
            statusService,
            clockService,
            new OverrideService(
                self.id(),
                identities,
                overrides,
                clusterBootstrap,
                catalogCopy,
                host,
                partitionLoops,
                peers,
                timers,
                environment.getClock()),
            new TrafficReader(partitionLoops, environment.getClock()));
    reportRoutes = new ReportRoutes(catalogCopy, host, peers, timers);
    reporter =
        new Reporter(
            reportRoutes,
            partitionLoops,
            resources.storage(),
            peers,
            timers,
            environment.getCertificateFingerprint(),
            blobs::mayHoldBlobs);
    validator =
        new ModuleValidator(
            environment.getGuestRuntime(),
            environment.getModulePool(),
            modules,
            modules.getExecutor(),
            resources.executor());
  }

  void start() {
    clusterBootstrap.start();
    fetcher.start();
    blobs.start();
    membershipCheck.start(timers, settings.replication().electionTimeoutMillis());
    reportRoutes.start();
    reporter.scheduleReport();
    clockService.start();
    auditReporter.start();
    diskRollbackDetector.start();
    new RecoveryWatcher(
            settings.spec().id(),
            catalogCopy,
            host,
            partitionLoops,
            peers,
            timers,
            environment,
            this::onRecovered)
        .schedulePoll();
  }

  void prepareStop(Runnable onPrepared) {
    new StopCoordinator(host, partitionLoops, timers).prepareStop(onPrepared);
  }

  /** Thread-safe. */
  void setCertificateExpired(boolean isExpired) {
    isCertificateExpired = isExpired;
  }

  /** Thread-safe. */
  long getClusterId() {
    return identities.getClusterId();
  }

  /** Thread-safe. */
  long getCachedEntryBytes() {
    return cachedEntryBytes;
  }

  AuditReporter getAuditReporter() {
    return auditReporter;
  }

  CatalogCopy getCatalogCopy() {
    return catalogCopy;
  }

  NodeBlobs getBlobs() {
    return blobs;
  }

  RefusalNotifier getRefusalNotifier() {
    return refusals;
  }

  EpochFence getFence() {
    return fence;
  }

  void onClusterEpoch(ClusterEpoch epoch) {
    membershipCheck.onNotice(
        new ControlMessage.MembershipNotice(
            new SettledMembership(epoch.voterIds(), epoch.version())));
  }

  ReplicaHost getHost() {
    return host;
  }

  /** A node with no cluster may exchange control messages with any node, but not replicate. */
  void onPeerFrame(int fromNodeId, long fromClusterId, byte[] frame) {
    boolean haveClusters =
        fromClusterId != NodeStatus.NO_CLUSTER && getClusterId() != NodeStatus.NO_CLUSTER;
    if (!haveClusters || fromClusterId == getClusterId()) {
      peers.onFrame(fromNodeId, haveClusters, frame);
    }
  }

  void onClientFrame(ClientSession session, byte[] frame) {
    session.releaseFrame(frame);
    Responder responder = Responder.of(session, frame);
    Failure refusal = session.checkToken();
    if (refusal != null) {
      responder.fail(refusal);
      return;
    }
    boolean mayHaveEffect = false;
    try {
      Frames.Call call = Frames.decodeRequest(frame, session.getPrincipal());
      mayHaveEffect = call.request().getOperation().effect() != Operation.Effect.NONE;
      switch (call.request()) {
        case NodeRequest<?> request ->
            nodeRequests.onRequest(auditOnSuccess(responder, request), request);
        case CatalogRequest<?> request -> onCatalogRequest(responder, request, call.changeId());
        default ->
            responder.fail(
                ErrorCode.INVALID_ARGUMENT, "group " + responder.groupId() + " is not a partition");
      }
    } catch (MalformedDataException e) {
      responder.fail(ErrorCode.INVALID_ARGUMENT, "malformed request: " + e.getMessage());
    } catch (RuntimeException e) {
      if (mayHaveEffect && !(e instanceof PawlException)) {
        throw e;
      }
      responder.fail(requestErrors.reportError(e));
    }
  }

  @Override
  public void endTurn() {
    timers.runDue();
    modules.getCandidates().dropUnusedModules();
    host.endTurn();
    cachedEntryBytes = host.getCachedBytes();
    if (machine != null && machine.hasUncommittedProposals()) {
      machine.onCommitIndex(getCatalogStatus().commitIndex());
    }
    publishCatalog();
    setLeadershipDeclined(isCertificateExpired || fence.isClosed());
    peers.flush();
  }

  @Override
  public long getNextDeadlineNanos() {
    return Math.min(timers.getNextDeadlineNanos(), host.getNextDeadlineNanos());
  }

  @Override
  public List<ReplicaStatus> getReplicaStatuses() {
    return host.getGroupIds().stream().map(host::getStatus).toList();
  }

  @Override
  public @Nullable EngineMetrics findEngineMetrics() {
    return null;
  }

  @Override
  public void close() {
    host.close();
  }

  /** A node of release 0.2.0 refuses the call as malformed, which changes nothing. */
  private void broadcastNotice(HoldTimers notice) {
    List<Integer> nodeIds =
        catalogCopy.getCatalog().getNodes().stream().map(NodeRow::getId).toList();
    peers.callAll(nodeIds, notice, HoldTimers.INTERVAL_MILLIS, _ -> {});
  }

  /**
   * Such a request may be needed to give the catalog a leader, so its answer waits only for this
   * node's disk.
   */
  private Responder auditOnSuccess(Responder responder, NodeRequest<?> request) {
    ChangeDescriber describer = new ChangeDescriber(catalogCopy.getCatalog());
    ChangeDescriber.Description description = describer.describe(request, null);
    if (description == null || responder.isFromPeer()) {
      return responder;
    }
    ClientSession session = responder.session();
    var change =
        description.toChange(describer.findActor(session.findTokenId()), AuditEntry.APPLIED);
    // The repeats of a request in one minute share an entry.
    long minute = TimeUnit.MILLISECONDS.toMinutes(environment.getClock().getEpochMillis());
    long reportId = ConnectorBinding.hashName(minute + "/" + change);
    var report = new CatalogRequest.RecordChange(description.tenantId(), reportId, change);
    return new Responder(
        new ReplyInterceptor(
            session, reply -> auditReporter.storeChange(report, () -> session.send(reply))),
        responder.requestId(),
        responder.groupId());
  }

  private void onCatalogRequest(
      Responder responder, CatalogRequest<?> request, @Nullable ChangeId changeId) {
    if (leadership != null && changeId != null && needsSecondVoter(request)) {
      responder.fail(
          ErrorCode.UNAVAILABLE,
          "the catalog has one voter left, and changes only its nodes until it has a second; start"
              + " or add a node, and remove the lost ones");
    } else if (leadership != null) {
      leadership.service().onRequest(responder, request, changeId);
    } else {
      int nodeId = settings.spec().id();
      int leaderId = catalogCopy.getLeaderId();
      String reason = "node " + nodeId + " does not lead the catalog";
      responder.fail(
          new Failure(
              ErrorCode.NOT_LEADER, reason, leaderId == nodeId ? Replica.NO_NODE : leaderId));
    }
  }

  /** After an accepted loss, one disk confirms only the changes that lead to a second voter. */
  private boolean needsSecondVoter(CatalogRequest<?> request) {
    Catalog catalog = catalogCopy.getCatalog();
    if (request instanceof CatalogRequest.AddNodes
        || request instanceof CatalogRequest.DrainNodes
        || request instanceof CatalogRequest.RemoveNodes
        || request instanceof CatalogRequest.SetNodeAddress
        || catalog.isEmpty()) {
      return false;
    }
    return catalog.getAssignment(Routing.CATALOG_GROUP).settled().size() > 1
        && getCatalogStatus().membership().getAllVoters().size() == 1;
  }

  private void onCatalogChanged(List<Mutation> mutations) {
    VersionCheck.requireSupported(
        catalogCopy.getCatalog(), settings.spec().id(), settings.control().maxClusterVersion());
    overrides.onCatalog(catalogCopy.getCatalog());
    updateCode(mutations);
    boolean hasNodeChanged = false;
    boolean hasRevokedToken = false;
    for (Mutation mutation : mutations) {
      switch (mutation.row()) {
        case ClusterRow _ -> environment.onClusterVersionChanged();
        case TokenRow _ -> hasRevokedToken |= mutation.isDeletion();
        case NodeRow _ -> hasNodeChanged = true;
        default -> {}
      }
    }
    if (hasNodeChanged) {
      identities.onCatalog(catalogCopy.getCatalog());
      clusterBootstrap.onCatalogExists();
    }
    if (hasRevokedToken) {
      environment.onTokensRevoked();
    }
  }

  /** Makes the node's blobs and modules follow the streams that it hosts. */
  private void updateCode(List<Mutation> mutations) {
    Catalog catalog = catalogCopy.getCatalog();
    boolean hasHostingChanged = hosts.update(catalog);
    Predicate<StreamDefinition> isHosted = stream -> hosts.isHosted(catalog, stream);
    modules.setCatalog(catalog);
    modules.setLedStreams(stream -> hosts.isLed(catalog, stream));
    if (hasHostingChanged) {
      blobs.onHostingChanged();
    }
    for (Mutation mutation : mutations) {
      if (mutation.row() instanceof StreamRow(StreamDefinition stream)) {
        blobs.onStreamChanged(previousCatalog.findStreamRow(stream.id()));
        blobs.onStreamChanged(catalog.findStreamRow(stream.id()));
        modules.updateStream(stream.id(), isHosted);
      }
    }
    if (hasHostingChanged) {
      modules.updateHosting(isHosted);
    }
    previousCatalog = catalog;
  }

  /** Passes the turn's last version to the partition loops, and to the catalog's own group. */
  private void publishCatalog() {
    Catalog catalog = catalogCopy.getCatalog();
    boolean isCurrent = catalogCopy.isCurrent();
    if (catalog.getVersion() == publishedVersion && isCurrent == isPublishedAsCurrent) {
      return;
    }
    publishedVersion = catalog.getVersion();
    isPublishedAsCurrent = isCurrent;
    host.setDemotionEnabled(catalog.isEnabled(ClusterFeature.DEMOTION));
    if (catalog.isEnabled(ClusterFeature.PROVEN_RESTARTS)) {
      host.enableProvenRestarts();
    }
    host.deferDemotions(TakeoverVotes.getLateDemotionIds(catalog));
    partitionLoops.publishCatalog(catalog, isCurrent, identities.isInitialBoot());
    if (isCurrent && membershipRevision != catalog.getCounters().routingRevision()) {
      membershipRevision = catalog.getCounters().routingRevision();
      Assignment assignment = catalog.getAssignment(Routing.CATALOG_GROUP);
      List<Integer> nodeIds = catalog.getNodes().stream().map(NodeRow::getId).toList();
      host.setSettledVoters(Routing.CATALOG_GROUP, assignment.settled());
      host.setTargetMembership(
          Routing.CATALOG_GROUP, assignment.target(), nodeIds, assignment.version());
    }
  }

  private void setLeadershipDeclined(boolean isDeclined) {
    if (isDeclined != host.isLeadershipDeclined()) {
      host.setLeadershipDeclined(isDeclined);
      partitionLoops.gather(
          reconciler -> {
            reconciler.setLeadershipDeclined(isDeclined);
            return isDeclined;
          },
          _ -> {});
    }
  }

  /** A cluster that was created during this boot has replaced none of the node's earlier data. */
  private void onRecovered() {
    if (!identities.isInitialBoot()) {
      environment.onRecovered();
    }
  }

  private ReplicaStatus getCatalogStatus() {
    return host.getStatus(Routing.CATALOG_GROUP);
  }

  private final class CatalogEvents
      implements StateMachine.Factory, ReplicaListener, CatalogMachine.Listener {
    @Override
    public StateMachine create(int groupId, Replica replica) {
      machine = new CatalogMachine(replica, this);
      return machine;
    }

    @Override
    public void onLeaderChanged(int groupId, int leaderId, long term) {
      catalogCopy.onLeaderChanged(leaderId);
    }

    @Override
    public void onEvent(int groupId, long term, ReplicaEvent event, String description) {
      eventLog.onEvent(groupId, term, event, description);
    }

    @Override
    public void onCommitted(Catalog catalog, List<Mutation> mutations) {
      Catalog copy = catalogCopy.getCatalog();
      // An override commits a deposed leader's entries, even if a fetched copy has replaced them.
      if (mutations.isEmpty()
          || catalog.getVersion() <= copy.getVersion()
          || !CopyAdoption.supersedes(copy, catalog)) {
        catalogCopy.onCommitted(catalog, mutations);
      }
    }

    @Override
    public void onLeadershipGained(CatalogWriter writer) {
      if (writer.getCatalog().isEmpty()) {
        ClusterIdentity identity = identities.getIdentity();
        if (identity.genesis() == null) {
          LOG.error("The catalog's voters have all lost their data");
          return;
        }
        writer.update(transaction -> Controller.createCatalog(transaction, identity));
      }
      new EpochStarter(overrides, clusterBootstrap, catalogCopy, host, peers, random)
          .start(writer, () -> startServices(writer));
    }

    private void startServices(CatalogWriter writer) {
      writer.update(transaction -> Controller.adoptIdentity(transaction, identities.getIdentity()));
      CatalogService.NodeProbe probe =
          (nodes, onJoinable, onFailure) ->
              clusterBootstrap.probeNodes(
                  nodes,
                  statuses ->
                      VersionCheck.findRefusal(catalogCopy.getCatalog(), statuses)
                          .ifPresentOrElse(onFailure, onJoinable),
                  onFailure);
      Controller controller =
          new Controller(
              writer,
              settings.control(),
              timers,
              environment.getBackgroundExecutor(),
              ControlLoop.this::getCatalogStatus,
              clusterBootstrap::invite);
      leadership =
          new Leadership(
              new CatalogService(
                  writer,
                  environment.getClock(),
                  random,
                  timers,
                  peers,
                  validator,
                  new BlobStager(
                      settings.spec().id(),
                      writer,
                      blobs,
                      peers,
                      () -> getCatalogStatus().membership()),
                  probe,
                  controller::classifyNodes,
                  requestErrors),
              controller);
    }

    @Override
    public void onLeadershipLost() {
      if (leadership != null) {
        leadership.service().close();
        leadership = null;
      }
    }
  }

  private final class PeerHandler implements PeerMessenger.Handler {
    @Override
    public void onContact(int fromNodeId, long catalogVersion) {
      fetcher.onContact(fromNodeId, catalogVersion);
    }

    @Override
    public void onReplicationFrame(int fromNodeId, byte[] frame) {
      host.onFrame(fromNodeId, frame);
    }

    @Override
    public void onCall(int fromNodeId, String fromAddress, ClientSession session, byte[] frame) {
      identities.suggestAddress(fromNodeId, fromAddress);
      if (Frames.getGroupId(frame) > Routing.CATALOG_GROUP) {
        partitionLoops.postClientFrame(session, frame);
      } else {
        onClientFrame(session, frame);
      }
    }

    @Override
    public void onInvitation(ControlMessage.Invitation invitation) {
      clusterBootstrap.onInvitation(invitation);
    }

    @Override
    public void onReport(int fromNodeId, ControlMessage.Report report) {
      if (leadership != null) {
        leadership.controller().onReport(fromNodeId, report);
        leadership.service().onReport(fromNodeId, report);
      }
    }

    @Override
    public void onReportRequest(Route route, ControlMessage.ReportRequest request) {
      reportRoutes.onRequest(route, request);
    }

    @Override
    public void onMembershipRequest(int fromNodeId, ControlMessage.MembershipRequest request) {
      if (identities.findRegisteredAddress() == null) {
        membershipCheck.onRequest(fromNodeId, request);
      }
    }

    @Override
    public void onMembershipResponse(int fromNodeId, ControlMessage.MembershipResponse response) {
      membershipCheck.onResponse(fromNodeId, response);
    }

    @Override
    public void onMembershipNotice(ControlMessage.MembershipNotice notice) {
      membershipCheck.onNotice(notice);
    }

    @Override
    public void onDiskMarkNotice(int fromNodeId, ControlMessage.DiskMarkNotice notice) {
      if (identities.findIdentity() != null) {
        diskRollbackDetector.onNotice(fromNodeId, notice.mark());
      }
    }
  }
}
