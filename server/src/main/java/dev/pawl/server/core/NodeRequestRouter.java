package dev.pawl.server.core;

import dev.pawl.control.node.AddressProposals;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.CatalogSource;
import dev.pawl.control.node.Formation;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.node.OverrideService;
import dev.pawl.control.node.StatusService;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.service.Checks;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.ApplyOverride;
import dev.pawl.protocol.NodeRequest.AwaitCatalog;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.GetTraffic;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeRequest.ProposeNodeAddress;
import dev.pawl.protocol.NodeRequest.ReadCatalog;
import dev.pawl.protocol.NodeRequest.ReadCatalogBinary;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;

/** Passes each authorized {@link NodeRequest} to the part that serves it. Control loop only. */
final class NodeRequestRouter {
  private final IdentityStore identities;
  private final AddressProposals addressProposals;
  private final CatalogCopy catalogCopy;
  private final CatalogSource catalogSource;
  private final Formation formation;
  private final StatusService statusService;
  private final OverrideService overrideService;
  private final TrafficReader trafficReader;

  NodeRequestRouter(
      IdentityStore identities,
      AddressProposals addressProposals,
      CatalogCopy catalogCopy,
      CatalogSource catalogSource,
      Formation formation,
      StatusService statusService,
      OverrideService overrideService,
      TrafficReader trafficReader) {
    this.identities = identities;
    this.addressProposals = addressProposals;
    this.catalogCopy = catalogCopy;
    this.catalogSource = catalogSource;
    this.formation = formation;
    this.statusService = statusService;
    this.overrideService = overrideService;
    this.trafficReader = trafficReader;
  }

  void onRequest(Responder responder, NodeRequest<?> request) {
    Principal principal = responder.getPrincipal();
    switch (request) {
      case Hello _ -> responder.fail(ErrorCode.INVALID_ARGUMENT, "the connection is already open");
      case Ping _ -> responder.reply(new Done());
      case GetRouting _ -> {
        identities.requireRegisteredAddress();
        responder.reply(identities.createRouting(catalogCopy.getInitializedCatalog()));
      }
      case ProposeNodeAddress proposal -> responder.reply(addressProposals.propose(proposal));
      case FindStream(String tenant, String stream) ->
          responder.reply(
              Checks.getStream(catalogCopy.getTrustedCatalog(), principal, tenant, stream)
                  .definition());
      case GetTraffic _ ->
          responder.reply(trafficReader.readTraffic(catalogCopy.getCatalog(), principal));
      case AwaitCatalog(long version) -> catalogSource.awaitCatalog(responder, version);
      case ReadCatalog read -> responder.reply(catalogSource.readCatalog(read));
      case ReadCatalogBinary read -> responder.reply(catalogSource.readBinary(read));
      case InitCluster init -> formation.onInit(responder, init);
      case GetNodeStatus _ -> statusService.getNodeStatus(responder);
      case GetClusterStatus _ -> statusService.getClusterStatus(responder);
      case ProceedWithout override -> overrideService.proceedWithout(responder, override);
      case ApplyOverride override -> overrideService.applyOverride(responder, override);
    }
  }
}
