package dev.pawl.server.core;

import dev.pawl.control.blob.NodeBlobs;
import dev.pawl.control.bootstrap.AddressProposals;
import dev.pawl.control.bootstrap.ClusterBootstrap;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.RestoresRow;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.CatalogSource;
import dev.pawl.control.node.ClockService;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.node.RefusalNotifier;
import dev.pawl.control.recovery.OverrideService;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.control.service.Checks;
import dev.pawl.control.status.StatusService;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.AcceptClockJump;
import dev.pawl.protocol.NodeRequest.AcceptTime;
import dev.pawl.protocol.NodeRequest.ApplyOverride;
import dev.pawl.protocol.NodeRequest.AwaitCatalog;
import dev.pawl.protocol.NodeRequest.ConfirmBlobs;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.FindStreamById;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetMachineCounters;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.GetTraffic;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeRequest.PreloadModule;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeRequest.ProposeNodeAddress;
import dev.pawl.protocol.NodeRequest.ReadBlob;
import dev.pawl.protocol.NodeRequest.ReadCatalog;
import dev.pawl.protocol.NodeRequest.ReadCatalogBinary;
import dev.pawl.protocol.NodeRequest.ReportRefusal;
import dev.pawl.protocol.NodeRequest.StoreBlobs;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;

/** Passes each authorized {@link NodeRequest} to the part that serves it. Control loop only. */
final class NodeRequestRouter {
  private final NodeEnvironment environment;
  private final IdentityStore identities;
  private final AddressProposals addressProposals;
  private final CatalogCopy catalogCopy;
  private final CatalogSource catalogSource;
  private final NodeBlobs blobs;
  private final ModuleCache modules;
  private final Timers timers;
  private final ClusterBootstrap clusterBootstrap;
  private final StatusService statusService;
  private final ClockService clockService;
  private final OverrideService overrideService;
  private final TrafficReader trafficReader;
  private final PartitionLoopSet partitionLoops;
  private final RefusalNotifier refusals;

  NodeRequestRouter(
      NodeEnvironment environment,
      PartitionLoopSet partitionLoops,
      RefusalNotifier refusals,
      IdentityStore identities,
      AddressProposals addressProposals,
      CatalogCopy catalogCopy,
      CatalogSource catalogSource,
      NodeBlobs blobs,
      ModuleCache modules,
      Timers timers,
      ClusterBootstrap clusterBootstrap,
      StatusService statusService,
      ClockService clockService,
      OverrideService overrideService,
      TrafficReader trafficReader) {
    this.environment = environment;
    this.partitionLoops = partitionLoops;
    this.refusals = refusals;
    this.identities = identities;
    this.addressProposals = addressProposals;
    this.catalogCopy = catalogCopy;
    this.catalogSource = catalogSource;
    this.blobs = blobs;
    this.modules = modules;
    this.timers = timers;
    this.clusterBootstrap = clusterBootstrap;
    this.statusService = statusService;
    this.clockService = clockService;
    this.overrideService = overrideService;
    this.trafficReader = trafficReader;
  }

  void onRequest(Responder responder, NodeRequest<?> request) {
    Principal principal = responder.getPrincipal();
    if (request instanceof AwaitCatalog
        || request instanceof ReadCatalog
        || request instanceof ReadCatalogBinary
        || request instanceof ReadBlob
        || request instanceof StoreBlobs
        || request instanceof ConfirmBlobs
        || request instanceof AcceptClockJump
        || request instanceof HoldTimers
        || request instanceof PreloadModule) {
      requirePeer(responder);
    }
    if (request instanceof GetRouting
        || request instanceof GetClusterStatus
        || request instanceof ProceedWithout) {
      identities.requireNoMoveAfterRemoval(catalogCopy.getCatalog());
    }
    if (request instanceof GetNodeStatus || request instanceof GetClusterStatus) {
      identities.requireDurable();
    }
    if (catalogCopy.isIsolated()
        && !(request instanceof Ping)
        && responder.session().findTokenId() != null) {
      throw CatalogCopy.createIsolationError();
    }
    switch (request) {
      case Hello _ -> responder.fail(ErrorCode.INVALID_ARGUMENT, "the connection is already open");
      case Ping _ -> responder.reply(new Done());
      case GetRouting(boolean needsEveryPartition) -> {
        identities.requireRegisteredAddress();
        if (needsEveryPartition) {
          replyWithCurrentRouting(responder);
        } else {
          responder.reply(identities.createRouting(catalogCopy.getInitializedCatalog()));
        }
      }
      case ProposeNodeAddress proposal ->
          runIfTokenIsCurrent(responder, () -> responder.reply(addressProposals.propose(proposal)));
      case FindStream(String tenant, String stream) ->
          responder.reply(
              Checks.getStream(catalogCopy.getTrustedCatalog(), principal, tenant, stream)
                  .definition());
      case FindStreamById(int streamId) -> responder.reply(findStream(principal, streamId));
      case GetMachineCounters _ ->
          responder.reply(
              environment
                  .getMachineCounters()
                  .withStages(partitionLoops.getStageLatencies().getHistograms()));
      case GetTraffic _ ->
          responder.reply(trafficReader.readTraffic(catalogCopy.getCatalog(), principal));
      case AwaitCatalog(long version) -> catalogSource.awaitCatalog(responder, version);
      case ReadCatalog read -> responder.reply(catalogSource.readCatalog(read));
      case ReadCatalogBinary read -> responder.reply(catalogSource.readBinary(read));
      case ReadBlob read -> blobs.serveChunk(responder, read);
      case StoreBlobs store -> blobs.storeBlobs(responder, store);
      case ConfirmBlobs confirm -> responder.reply(blobs.confirmBlobs(confirm));
      case PreloadModule preload ->
          modules.preload(preload, timers, () -> responder.reply(new Done()));
      case InitCluster init -> clusterBootstrap.onInit(responder, init);
      case AcceptTime _ -> runIfTokenIsCurrent(responder, () -> clockService.acceptTime(responder));
      case AcceptClockJump _ -> {
        environment.getClock().acceptJump();
        responder.reply(new Done());
      }
      case ReportRefusal(int streamId) -> {
        refusals.reportRefusal(principal, streamId);
        responder.reply(new Done());
      }
      case HoldTimers notice -> {
        partitionLoops.holdTimers(notice);
        responder.reply(new Done());
      }
      case GetNodeStatus _ -> statusService.getNodeStatus(responder);
      case GetClusterStatus _ -> statusService.getClusterStatus(responder);
      case ProceedWithout override ->
          runIfTokenIsCurrent(responder, () -> overrideService.proceedWithout(responder, override));
      case ApplyOverride override -> overrideService.applyOverride(responder, override);
    }
  }

  private void replyWithCurrentRouting(Responder responder) {
    if (!catalogCopy.isTrusted()) {
      responder.fail(ErrorCode.UNAVAILABLE, "this node has not caught up with the catalog");
      return;
    }
    catalogCopy.syncWithLeaderOrPeers(
        isCaughtUp -> {
          if (isCaughtUp) {
            responder.reply(identities.createRouting(catalogCopy.getCatalog()));
          } else {
            responder.fail(
                ErrorCode.UNAVAILABLE,
                "this node cannot confirm the partition count, because it reaches neither the"
                    + " catalog's leader nor a majority of each partition");
          }
        });
  }

  /** Clients cache {@link ErrorCode#NOT_FOUND}, so no later catalog may have such a stream. */
  private StreamDefinition findStream(Principal principal, int streamId) {
    Catalog catalog = catalogCopy.getInitializedCatalog();
    StreamDefinition stream = catalog.findStream(streamId);
    if (streamId > catalog.getLastStreamId()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "this node's copy of the catalog has no stream with id " + streamId);
    } else if (stream == null && isReservedByRestore(catalog, streamId)) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "an unfinished restore has reserved the stream id " + streamId);
    } else if (stream == null || !principal.canReach(stream)) {
      throw new PawlException(ErrorCode.NOT_FOUND, "there is no stream with id " + streamId);
    }
    return stream;
  }

  private static boolean isReservedByRestore(Catalog catalog, int streamId) {
    RestoresRow restores = catalog.getRestores();
    return restores.firstTenantId() != 0
        && !restores.isPartlyDiscarded()
        && catalog.isRestoring(streamId);
  }

  /**
   * Guards a request that changes the cluster without the catalog's leader. This node may be cut
   * off and have missed a revocation, so that leader must first confirm a token of the catalog.
   */
  private void runIfTokenIsCurrent(Responder responder, Runnable action) {
    String tokenId = responder.session().findTokenId();
    if (tokenId == null) {
      action.run();
      return;
    }
    catalogCopy.sync(
        isCaughtUp -> {
          try {
            requireCurrentToken(tokenId, isCaughtUp);
            action.run();
          } catch (PawlException e) {
            responder.fail(e.toFailure());
          }
        });
  }

  private void requireCurrentToken(String tokenId, boolean isCaughtUp) {
    if (catalogCopy.getCatalog().findToken(tokenId) == null) {
      throw new PawlException(ErrorCode.UNAUTHENTICATED, "the token was revoked");
    } else if (!isCaughtUp) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "this node cannot check the token, because the catalog's leader does not answer; use the"
              + " operator-token of the node's configuration");
    }
  }

  private static void requirePeer(Responder responder) {
    if (!responder.isFromPeer()) {
      throw new PawlException(
          ErrorCode.PERMISSION_DENIED, "only another node may send this request");
    }
  }
}
