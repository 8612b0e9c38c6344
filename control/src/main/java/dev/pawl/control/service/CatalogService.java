package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.audit.AuditCommands;
import dev.pawl.control.audit.ChangeDescriber;
import dev.pawl.control.blob.BlobMigration;
import dev.pawl.control.blob.BlobStager;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.placement.Candidate;
import dev.pawl.control.revisions.NodeBarrier;
import dev.pawl.control.revisions.PartitionPoller;
import dev.pawl.control.revisions.RevisionBarrier;
import dev.pawl.control.revisions.RevisionPropagator;
import dev.pawl.control.revisions.RevisionRounds;
import dev.pawl.control.revisions.StreamCreationLock;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.control.service.ChangeExecutor.Attempt;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.control.validation.ModuleValidator.ValidModule;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.AcceptLoss;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.CatalogRequest.BeginCatalogChange;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.CatalogVersion;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.DiscardRestore;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.FindBlobUses;
import dev.pawl.protocol.CatalogRequest.FindSink;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.CatalogRequest.GetCatalogVersion;
import dev.pawl.protocol.CatalogRequest.GetDefaultQuotas;
import dev.pawl.protocol.CatalogRequest.GetModuleConfig;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ListSubscriptions;
import dev.pawl.protocol.CatalogRequest.ListTenantPartitions;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.CatalogRequest.ListWebhooks;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.ReadLedger;
import dev.pawl.protocol.CatalogRequest.RecordBackup;
import dev.pawl.protocol.CatalogRequest.RecordChange;
import dev.pawl.protocol.CatalogRequest.RecordErasure;
import dev.pawl.protocol.CatalogRequest.RegisterSink;
import dev.pawl.protocol.CatalogRequest.ReleaseSourceStart;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.ResolveRoute;
import dev.pawl.protocol.CatalogRequest.RestoreBindings;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.RestoreTenants;
import dev.pawl.protocol.CatalogRequest.ResumeTokens;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetDefaultQuotas;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.CatalogRequest.SetNodeAddress;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.CatalogRequest.SetSourceStart;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.CatalogRequest.TenantChange;
import dev.pawl.protocol.CatalogRequest.UpgradeCluster;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.PreloadModule;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Operation;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.AuditEntry.Actor;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link CatalogRequest}s during one term of leadership, on the control loop. A command
 * only reads and writes a {@link Transaction}; deduplication and enforcement are the same for all.
 */
public final class CatalogService {
  /** Checks that nodes run, and can join this cluster. */
  public interface NodeProbe {
    void probe(List<NodeSpec> nodes, Runnable onJoinable, Consumer<Failure> onFailure);
  }

  private static final long OLD_ADDRESS_TIMEOUT_MILLIS = 1_000;

  private final CatalogWriter writer;
  private final PeerMessenger peers;
  private final Clock clock;
  private final RandomGenerator random;
  private final ModuleValidator validator;
  private final RestoreAdmission restoreAdmission;
  private final ModulePreloader preloader;
  private final BlobStager stager;
  private final BinaryRequests binaries;
  private final NodeProbe nodeProbe;
  private final Supplier<List<Candidate>> classifyNodes;
  private final RequestErrors errors;
  private final RevisionRounds rounds;
  private final RevisionPropagator revisionPropagator;
  private final ChangeExecutor changes;
  private final StreamCreationLock creationLock = new StreamCreationLock();
  private final CheckedRemovals removals;
  private final CheckedDeploys deploys;
  private final ChangeLimiter limiter;
  private final LossChecker lossChecker;
  private final UnfinishedRestore unfinishedRestore;

  public CatalogService(
      CatalogWriter writer,
      Clock clock,
      RandomGenerator random,
      Timers timers,
      PeerMessenger peers,
      ModuleValidator validator,
      BlobStager stager,
      NodeProbe nodeProbe,
      Supplier<List<Candidate>> classifyNodes,
      RequestErrors errors) {
    this.errors = errors;
    this.classifyNodes = classifyNodes;
    this.writer = writer;
    this.peers = peers;
    this.clock = clock;
    this.random = random;
    this.validator = validator;
    restoreAdmission = new RestoreAdmission(validator);
    this.nodeProbe = nodeProbe;
    preloader = new ModulePreloader(writer, peers);
    PartitionPoller poller = new PartitionPoller(writer, timers, peers);
    RevisionBarrier barrier = new RevisionBarrier(writer, timers, poller);
    rounds = new RevisionRounds(writer, barrier);
    revisionPropagator =
        new RevisionPropagator(writer, timers, barrier, new NodeBarrier(writer, timers, peers));
    changes = new ChangeExecutor(writer, revisionPropagator, clock);
    this.stager = stager;
    binaries = new BinaryRequests(writer, stager, changes);
    new BlobMigration(writer, stager).start(timers);
    removals = new CheckedRemovals(writer, poller, rounds, changes, creationLock);
    deploys = new CheckedDeploys(writer, poller, rounds, changes);
    limiter = new ChangeLimiter(clock);
    lossChecker = new LossChecker(writer, timers, poller);
    unfinishedRestore = new UnfinishedRestore(writer, timers);
    new VersionCollector(writer, clock, timers, peers).start();
    new RolloutMonitor(writer, clock, timers, poller, rounds).start();
    new QuotaLender(writer, timers, poller, random.nextLong()).scheduleRound();
  }

  /** Serves an authorized request. Only a change has a {@code changeId}. */
  public void onRequest(
      Responder responder, CatalogRequest<?> request, @Nullable ChangeId changeId) {
    Principal principal = responder.getPrincipal();
    if (principal.stream() != null && request instanceof TenantChange) {
      // A module can send to every stream of its tenant.
      responder.fail(
          ErrorCode.PERMISSION_DENIED,
          "a token for one stream cannot change modules, streams or tokens");
      return;
    } else if (request instanceof RecordChange && !responder.isFromPeer()) {
      responder.fail(ErrorCode.PERMISSION_DENIED, "only a node may write to the audit log");
      return;
    } else if (request instanceof ExportCatalog
        && !BackupCommands.acceptsCommand(
            writer.getCatalog(), responder.session().getMaxClusterVersion())) {
      // Every backup and every restore starts with this request. The code ends 'backup --follow'.
      responder.fail(
          ErrorCode.PERMISSION_DENIED,
          "this release's 'pawl backup' would drop data of cluster version %d; upgrade it to the nodes' release"
              .formatted(writer.getCatalog().getCluster().clusterVersion()));
      return;
    } else if (request.getOperation().effect() == Operation.Effect.IDEMPOTENT) {
      onIdempotentRequest(responder, request);
      return;
    }
    if (request instanceof GetModuleConfig get) {
      binaries.getConfig(responder, get);
    } else if (request instanceof GetBinary(String sha256)) {
      binaries.getBinary(responder, sha256);
    } else if (changeId == null || !principal.hasRole(Principal.Role.ADMIN)) {
      // Only an administrator makes a change, or uses up the tenant's rate of changes with one.
      writer.answerQuery(
          responder, transaction -> runCommand(() -> execute(transaction, responder, request)));
    } else {
      Actor actor =
          new ChangeDescriber(writer.getCatalog()).findActor(responder.session().findTokenId());
      onChange(new Attempt(responder, request, changeId, actor));
    }
  }

  /** Takes the parts of a node's heartbeat that are not for the controller. */
  public void onReport(int nodeId, ControlMessage.Report report) {
    if (report.hasUncheckedLoss()) {
      lossChecker.requestRound();
    }
    writer.update(
        transaction ->
            new NodeCommands(transaction).pinCertificate(nodeId, report.certificateFingerprint()));
  }

  /** Answers every request that is still waiting, when the term has ended. */
  public void close() {
    rounds.close();
    removals.close();
    revisionPropagator.close();
  }

  /** Such a request needs no change id, and costs nothing unless it writes. */
  private void onIdempotentRequest(Responder responder, CatalogRequest<?> request) {
    Transaction transaction = new Transaction(writer.getCatalog());
    Runnable answer;
    try {
      Record result = runCommand(() -> execute(transaction, responder, request));
      if (transaction.getSizeBytes() > 0) {
        Failure refusal =
            writer.hasCapacity()
                ? limiter.tryCharge(responder.getPrincipal(), 1)
                : Failure.of(ErrorCode.UNAVAILABLE, "the catalog is busy, or its volume is full");
        if (refusal != null) {
          throw refusal.toException();
        }
        writer.propose(transaction);
        writer.answerAfterCommit(responder, () -> responder.reply(result));
        return;
      }
      answer = () -> responder.reply(result);
    } catch (PawlException e) {
      answer = () -> responder.fail(e.toFailure());
    }
    writer.answerAfterConfirmation(responder, answer);
  }

  private void onChange(Attempt attempt) {
    if (changes.answerIfDecided(attempt)) {
      return;
    }
    Principal principal = attempt.responder().getPrincipal();
    Failure refusal = limiter.tryCharge(principal, attempt.request().getCost());
    if (refusal != null) {
      attempt.responder().fail(refusal);
    } else if (!writer.getCatalog().isEnabled(ClusterFeature.INCARNATIONS)
        && isRemoval(attempt.request())) {
      // It takes one entry, which an accepted loss would commit if an isolated leader had logged
      // it.
      writer.answerAfterConfirmation(attempt.responder(), () -> dispatchChange(attempt));
    } else {
      dispatchChange(attempt);
    }
  }

  /** The other requests that delete or convert data first commit a hold of their stream. */
  private static boolean isRemoval(CatalogRequest<?> request) {
    return switch (request) {
      case RemoveTenant _, RemoveStream _, RemoveModule _, DeleteSubscription _ -> true;
      case CreateSubscription create -> create.replacesDefault();
      default -> false;
    };
  }

  private void dispatchChange(Attempt attempt) {
    Function<Transaction, Record> command =
        excludeNamesakes(
            attempt, transaction -> execute(transaction, attempt.responder(), attempt.request()));
    switch (attempt.request()) {
      case DeployModule deploy -> validateModule(attempt, deploy);
      case SetModuleConfig set -> validateModule(attempt, set);
      case RollBackModule rollBack -> changeModule(attempt, rollBack, command);
      case PromoteRollout promote -> changeModule(attempt, promote, command);
      case AbortRollout abort -> changeModule(attempt, abort, command);
      case SetNodeAddress move -> setNodeAddress(attempt, move, command);
      case AddNodes add -> addNodes(attempt, add.nodes(), command);
      case BeginRestore _ -> {
        unfinishedRestore.onRequest();
        restoreAdmission.onRestoreBegun();
        changes.execute(attempt, command);
      }
      case RestoreTenants _ -> {
        unfinishedRestore.onRequest();
        changes.execute(attempt, command);
      }
      case CatalogRequest<?> request when CheckedRemovals.needsCheck(request) ->
          removals.decideRemoval(attempt, command, tryCommand(command));
      case RestoreObjects restore -> restoreObjects(attempt, restore);
      case UpgradeCluster upgrade ->
          ClusterUpgrade.pollNodes(
              writer.getCatalog(), peers, upgrade, polled -> changes.execute(attempt, polled));
      default -> changes.execute(attempt, command);
    }
  }

  private Record execute(Transaction transaction, Responder caller, CatalogRequest<?> request) {
    Principal principal = caller.getPrincipal();
    TenantCommands tenants = new TenantCommands(transaction, principal);
    ModuleCommands modules = new ModuleCommands(transaction, principal);
    NodeCommands nodes = new NodeCommands(transaction);
    BackupCommands backups = new BackupCommands(transaction, caller.session().findTokenId());
    return switch (request) {
      case BeginCatalogChange begin -> issueChangeId(transaction.getCatalog(), principal, begin);
      case CreateTenant(String tenant) -> tenants.createTenant(tenant);
      case RemoveTenant(String tenant, _) -> tenants.removeTenant(tenant);
      case AcceptLoss(String tenant) -> tenants.acceptLoss(tenant);
      case ListTenants _ -> tenants.listTenants();
      case ListTenantPartitions(String tenant) -> tenants.listPartitions(tenant);
      case SetQuotas set -> tenants.setQuotas(set.tenant(), set.limits());
      case GetDefaultQuotas _ -> transaction.getCatalog().getDefaultQuotas();
      case SetDefaultQuotas set -> tenants.setDefaultQuotas(set.limits());
      case CreateToken create ->
          tenants.createToken(create, caller.session().findTokenId(), clock.getEpochMillis());
      case RevokeToken(String tokenId) -> tenants.revokeToken(tokenId);
      case ResumeTokens resume -> tenants.resumeTokens(resume, caller.session().findTokenId());
      case ListTokens list -> tenants.listTokens(list.tenant());
      case DeployModule _, SetModuleConfig _, GetModuleConfig _, GetBinary _, UpgradeCluster _ ->
          throw new IllegalArgumentException(request.getClass() + " takes more than one step");
      case RollBackModule rollBack -> modules.rollBack(rollBack, clock.getEpochMillis());
      case PromoteRollout promote -> modules.promoteRollout(promote);
      case AbortRollout abort -> modules.abortRollout(abort, null, clock.getEpochMillis());
      case RemoveModule remove -> modules.removeModule(remove);
      case RemoveStream(String tenant, String stream, _, _) -> modules.removeStream(tenant, stream);
      case DescribeStream(String tenant, String stream) -> modules.describeStream(tenant, stream);
      case ListStreams list -> modules.listStreams(list.tenant());
      case CreateSubscription(int streamId, String name, boolean replacesDefault, _) ->
          new SubscriptionCommands(transaction, principal, streamId).create(name, replacesDefault);
      case DeleteSubscription(int streamId, String name, _) ->
          new SubscriptionCommands(transaction, principal, streamId).delete(name);
      case ListSubscriptions(int streamId) ->
          new SubscriptionCommands(transaction, principal, streamId).list();
      case SetWebhook set -> new WebhookCommands(transaction, principal).setWebhook(set);
      case ListWebhooks list -> new WebhookCommands(transaction, principal).listWebhooks(list);
      case ResolveRoute resolve ->
          new ConnectorCommands(transaction, principal).resolveRoute(resolve);
      case SetSourceStart set -> new ConnectorCommands(transaction, principal).setSourceStart(set);
      case ReleaseSourceStart release ->
          new ConnectorCommands(transaction, principal).releaseSourceStart(release);
      case FindSink find -> new ConnectorCommands(transaction, principal).findSink(find);
      case RegisterSink register ->
          new ConnectorCommands(transaction, principal).registerSink(register);
      case AddNodes add -> nodes.addNodes(add.nodes());
      case DrainNodes drain ->
          nodes.setStates(
              drain.nodeIds(), drain.isDraining() ? NodeState.DRAINING : NodeState.ACTIVE);
      case RemoveNodes remove -> nodes.setStates(remove.nodeIds(), NodeState.LEAVING);
      case SetNodeAddress move -> nodes.setAddress(move.nodeId(), move.address());
      case AddPartitions(int totalCount) ->
          PartitionGrowth.addPartitions(transaction, totalCount, classifyNodes.get());
      case ListNodes _ -> nodes.listNodes();
      case ExportCatalog _ -> backups.exportCatalog();
      case RecordBackup(long createdAtMillis) ->
          backups.recordBackup(createdAtMillis, clock.getEpochMillis());
      case RecordErasure erasure ->
          new LedgerCommands(transaction).recordErasure(erasure, clock.getEpochMillis());
      case RecordChange report ->
          new AuditCommands(transaction, clock.getEpochMillis()).recordReport(report);
      case ListAuditEntries list -> tenants.listAuditEntries(list);
      case ReadLedger(String pageToken) ->
          new LedgerCommands(transaction).readLedger(pageToken, clock.getEpochMillis());
      case FindBlobUses(List<String> hashes) -> stager.findUses(transaction.getCatalog(), hashes);
      case BeginRestore begin -> backups.beginRestore(begin);
      case RestoreTenants restore -> backups.restoreTenants(restore);
      case RestoreObjects restore -> backups.restoreObjects(restore);
      case RestoreBindings restore -> backups.restoreBindings(restore);
      case DiscardRestore _ -> backups.discardRestore();
      case FinishRestore finish -> backups.finishRestore(finish, clock.getEpochMillis());
      case GetCatalogVersion _ -> new CatalogVersion(transaction.getCatalog().getVersion());
    };
  }

  private ChangeId issueChangeId(Catalog catalog, Principal principal, BeginCatalogChange begin) {
    CountersRow counters = catalog.getCounters();
    Optional<StreamDefinition> stream =
        Optional.ofNullable(catalog.findStream(begin.tenant(), begin.stream()))
            .filter(found -> principal.canReach(found));
    return new ChangeId(
        random.nextLong(),
        counters.version(),
        counters.lastStreamId(),
        counters.lastObjectId(),
        stream.isPresent(),
        stream.map(found -> StaleTargetCheck.findModule(found, begin.module())).isPresent());
  }

  private void restoreObjects(Attempt attempt, RestoreObjects request) {
    unfinishedRestore.onRequest();
    if (writer.getCatalog().isEnabled(ClusterFeature.BLOBS)) {
      binaries.stageRestore(
          attempt, request, staged -> admitObjects(staged, request.withoutBinaries()));
    } else {
      admitObjects(attempt, request);
    }
  }

  private void admitObjects(Attempt attempt, RestoreObjects request) {
    restoreAdmission.measureModules(
        request,
        writer.getCatalog(),
        refusal ->
            changes.execute(
                attempt,
                transaction -> {
                  if (refusal != null) {
                    throw refusal.toException();
                  }
                  Record result = execute(transaction, attempt.responder(), request);
                  request.streams().stream()
                      .map(StreamDefinition::tenant)
                      .distinct()
                      .forEach(tenant -> requireTenantShare(transaction.getCatalog(), tenant));
                  return result;
                }));
  }

  /** Validates the source of a new version, and then adds that as a module change. */
  private void validateModule(Attempt attempt, ModuleChange target) {
    Principal principal = attempt.responder().getPrincipal();
    ModuleCommands commands = new ModuleCommands(new Transaction(writer.getCatalog()), principal);
    TenantRow tenant;
    ModuleCommands.Inheritance inheritance;
    try {
      tenant = commands.authorize(target);
      inheritance = commands.getInheritance(target);
    } catch (PawlException refusal) {
      changes.refuse(attempt, refusal.toFailure());
      return;
    }
    try {
      if (!commands.hasModule(target)) {
        validator.requireRoomForDefinition(tenant.id());
      }
    } catch (PawlException refusal) {
      attempt.responder().fail(refusal.toFailure());
      return;
    }
    long startNanos = clock.getMonotonicNanos();
    binaries.readSource(
        attempt,
        inheritance,
        source ->
            validator.validate(
                tenant.id(),
                source,
                attempt.responder(),
                (valid, observed) ->
                    binaries.checkIgnoredLayout(
                        attempt.withResponder(observed),
                        valid,
                        validator,
                        () ->
                            stageModule(
                                attempt.withResponder(observed),
                                target,
                                valid,
                                clock.getMonotonicNanos() - startNanos)),
                // It is decided like any change, since the tenant or this leadership may have
                // ended.
                (failure, observed) ->
                    changes.execute(
                        attempt.withResponder(observed),
                        transaction -> {
                          new ModuleCommands(transaction, principal).authorize(target);
                          throw failure.toException();
                        })));
  }

  /** A request that is refused stores nothing. */
  private void stageModule(
      Attempt attempt, ModuleChange target, ValidModule valid, long loadNanos) {
    if (writer.getCatalog().isEnabled(ClusterFeature.BLOBS)
        && tryCommand(createVersionCommand(attempt, valid.asStaged())) != null) {
      binaries.stageSource(
          attempt, valid, staged -> addVersion(staged, target, valid.asStaged(), loadNanos));
    } else {
      addVersion(attempt, target, valid, loadNanos);
    }
  }

  private void addVersion(Attempt attempt, ModuleChange target, ValidModule valid, long loadNanos) {
    Function<Transaction, Record> command = createVersionCommand(attempt, valid);
    StreamDefinition stream = writer.getCatalog().findStream(target.tenant(), target.stream());
    if (target instanceof SetModuleConfig && stream != null && wouldChange(command)) {
      preloader.preload(
          stream,
          new PreloadModule(stream.tenantId(), valid.code().id(), valid.source().config()),
          loadNanos,
          () -> changeModule(attempt, target, command));
    } else {
      changeModule(attempt, target, command);
    }
  }

  private Function<Transaction, Record> createVersionCommand(Attempt attempt, ValidModule valid) {
    return excludeNamesakes(
        attempt,
        transaction -> {
          var commands = new ModuleCommands(transaction, attempt.responder().getPrincipal());
          Deployment deployment =
              attempt.request() instanceof DeployModule deploy
                  ? commands.deploy(deploy, valid, clock.getEpochMillis())
                  : commands.setConfig(
                      (SetModuleConfig) attempt.request(), valid, clock.getEpochMillis());
          if (deployment.isChanged()) {
            requireTenantShare(
                transaction.getCatalog(), ((ModuleChange) attempt.request()).tenant());
          }
          return deployment;
        });
  }

  private void requireTenantShare(Catalog catalog, String tenant) {
    if (catalog.isEnabled(ClusterFeature.BLOBS)) {
      validator.requireTenantShare(
          catalog.getStreams(requireNonNull(catalog.findTenant(tenant))).stream()
              .map(StreamRow::definition));
    }
  }

  /** A new stream needs no round, because a partition waits for a stream that it does not know. */
  private void changeModule(
      Attempt attempt, ModuleChange target, Function<Transaction, Record> command) {
    if (changes.answerIfDecided(attempt)) {
      return;
    }
    StreamRow stream = writer.getCatalog().findStreamRow(target.tenant(), target.stream());
    if (!writer.hasCapacity()) {
      attempt.responder().fail(ErrorCode.UNAVAILABLE, "the catalog is busy, or its volume is full");
    } else if (stream == null) {
      if (!creationLock.tryDelay(target.tenant(), () -> changeModule(attempt, target, command))) {
        changes.execute(attempt, command);
      }
    } else if (!wouldChange(command)) {
      changes.execute(attempt, command);
    } else {
      int streamId = stream.definition().id();
      Function<Transaction, Record> heldCommand =
          transaction -> {
            Record result = command.apply(transaction);
            if (transaction.getCatalog().findStream(streamId) == null) {
              throw new PawlException(
                  ErrorCode.GENERATION_MISMATCH, "the stream was removed during the change");
            }
            return result;
          };
      deploys.changeWhileHeld(streamId, attempt, target, heldCommand);
    }
  }

  private void addNodes(
      Attempt attempt, List<NodeSpec> nodes, Function<Transaction, Record> command) {
    if (wouldChange(command)) {
      Catalog catalog = writer.getCatalog();
      nodeProbe.probe(
          nodes.stream().filter(node -> catalog.findNode(node.id()) == null).toList(),
          () -> changes.execute(attempt, command),
          attempt.responder()::fail);
    } else {
      changes.execute(attempt, command);
    }
  }

  /** Two processes must not run as one node, so the old one must have stopped. */
  private void setNodeAddress(
      Attempt attempt, SetNodeAddress request, Function<Transaction, Record> command) {
    if (!wouldChange(command)) {
      changes.execute(attempt, command);
      return;
    }
    peers.call(
        request.nodeId(),
        Frames.NO_GROUP,
        new GetNodeStatus(),
        OLD_ADDRESS_TIMEOUT_MILLIS,
        status ->
            changes.execute(
                attempt,
                transaction -> {
                  if (!status.spec().address().equals(request.address())) {
                    throw new PawlException(
                        ErrorCode.INVALID_ARGUMENT,
                        "node %d still runs at %s; stop it first"
                            .formatted(request.nodeId(), status.spec().address()));
                  }
                  return command.apply(transaction);
                }),
        _ -> changes.execute(attempt, command));
  }

  /** Runs a command without effect, so that one that is refused or repeated costs nothing more. */
  private boolean wouldChange(Function<Transaction, Record> command) {
    Transaction trial = tryCommand(command);
    return trial != null && !trial.finish().isEmpty();
  }

  /** Returns what a command would write, or null if it is refused. */
  private @Nullable Transaction tryCommand(Function<Transaction, Record> command) {
    Transaction trial = new Transaction(writer.getCatalog());
    try {
      var _ = command.apply(trial);
    } catch (PawlException _) {
      return null;
    }
    return trial;
  }

  /** A command writes only its transaction, so any exception is a refusal that has no effect. */
  private Record runCommand(Supplier<Record> command) {
    try {
      return command.get();
    } catch (PawlException e) {
      throw e;
    } catch (RuntimeException e) {
      throw errors.reportError(e).toException();
    }
  }

  /** The command runs first, because it checks the token's scope. */
  private Function<Transaction, Record> excludeNamesakes(
      Attempt attempt, Function<Transaction, Record> command) {
    return transaction -> {
      Catalog before = transaction.getCatalog();
      Record result = runCommand(() -> command.apply(transaction));
      StaleTargetCheck.requireOriginals(before, attempt.request(), attempt.changeId(), result);
      return result;
    };
  }
}
