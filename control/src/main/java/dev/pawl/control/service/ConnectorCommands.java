package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.ConnectorBindings;
import dev.pawl.control.catalog.Row.ConnectorRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.FindSink;
import dev.pawl.protocol.CatalogRequest.RegisterSink;
import dev.pawl.protocol.CatalogRequest.ReleaseSourceStart;
import dev.pawl.protocol.CatalogRequest.ReleasedStart;
import dev.pawl.protocol.CatalogRequest.ResolveRoute;
import dev.pawl.protocol.CatalogRequest.RouteTarget;
import dev.pawl.protocol.CatalogRequest.SetSourceStart;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding.Namesake;
import dev.pawl.protocol.values.ConnectorBinding.SinkName;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import dev.pawl.protocol.values.ConnectorBinding.UsedName;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** The requests by which the Kafka connectors read and write their bindings. */
final class ConnectorCommands {
  static final int MAX_STARTS_PER_STREAM = 4_096;
  static final int MAX_SINKS_PER_STREAM = 1_024;
  private static final int MAX_NAME_LENGTH = 512;

  private final Transaction transaction;
  private final Principal principal;
  private final Catalog catalog;
  private final ConnectorBindings bindings;

  ConnectorCommands(Transaction transaction, Principal principal) {
    this.transaction = transaction;
    this.principal = principal;
    catalog = transaction.getCatalog();
    bindings = catalog.getConnectorBindings();
    if (!catalog.isEnabled(ClusterFeature.CONNECTOR_BINDINGS)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "this connector needs cluster version %d; upgrade every node, and check max-cluster-version"
              .formatted(ClusterFeature.CONNECTOR_BINDINGS.getVersion()));
    }
  }

  RouteTarget resolveRoute(ResolveRoute request) {
    StreamDefinition stream;
    try {
      stream =
          Checks.getStream(catalog, principal, request.tenant(), request.stream()).definition();
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.UNAVAILABLE) {
        throw e;
      }
      boolean isRemoved = e.getCode() == ErrorCode.NOT_FOUND && addMissingName(request);
      int lastStreamId = catalog.getEnforcement().isPending() ? 0 : catalog.getLastStreamId();
      return new RouteTarget(null, e.toFailure(), false, isRemoved, List.of(), lastStreamId);
    }
    Namesake namesake = bindings.findBinding(new Namesake(stream.id(), false, 0));
    if (namesake != null && catalog.getEnforcement().isPending()) {
      // A partition may still apply records to the previous stream.
      throw new PawlException(ErrorCode.UNAVAILABLE, "a change to the catalog is not in force yet");
    }
    return new RouteTarget(
        stream,
        namesake != null,
        namesake != null && namesake.followsRemoval() && !hasLossSince(namesake.lossIdFloor()),
        bindings.listStarts(stream.id(), request.sourcePrefix()));
  }

  /** Returns whether the name's last stream is known to have been removed on request. */
  private boolean addMissingName(ResolveRoute request) {
    UsedName name = bindings.findName(request.tenant(), request.stream());
    if (name == null && request.writesDeadLetters()) {
      ConnectorBindings.addName(
          transaction, request.tenant(), request.stream(), /* isRemoved= */ false);
    }
    return name != null && name.isRemoved() && !hasLossSince(name.lossIdFloor());
  }

  private boolean hasLossSince(int lossIdFloor) {
    return lossIdFloor != catalog.getCounters().lossIdFloor();
  }

  SourceStart setSourceStart(SetSourceStart request) {
    SourceStart start = request.start();
    Checks.getStream(catalog, principal, start.streamId());
    SourceStart existing = bindings.findBinding(start);
    if (existing != null && existing.isReleased()) {
      SourceStart lowered = existing.lowerTo(start);
      transaction.put(new ConnectorRow(lowered));
      return lowered;
    } else if (existing != null) {
      return existing;
    }
    requireLength("source", start.source());
    Sources.getNamedId(start.source()); // Refuses a name that no source can have.
    Checks.requireRoom(
        bindings.listStarts(start.streamId(), "").size(),
        MAX_STARTS_PER_STREAM,
        "Kafka partitions that send to a recreated stream");
    transaction.put(new ConnectorRow(start));
    return start;
  }

  ReleasedStart releaseSourceStart(ReleaseSourceStart request) {
    Checks.getStream(catalog, principal, request.streamId());
    for (SourceStart start : bindings.listStarts(request.streamId(), "")) {
      if (Sources.getNamedId(start.source()) == request.sourceId()) {
        transaction.put(new ConnectorRow(start.release()));
        return new ReleasedStart(true);
      }
    }
    return new ReleasedStart(false);
  }

  SinkName findSink(FindSink request) {
    if (new SubscriptionCommands(transaction, principal, request.streamId())
        .list().subscriptions().stream()
            .noneMatch(subscription -> subscription.name().equals(request.subscription()))) {
      Checks.requireName("subscription", request.subscription());
      throw new PawlException(
          ErrorCode.NOT_FOUND, "subscription " + request.subscription() + " does not exist");
    }
    SinkName unregistered =
        new SinkName(request.streamId(), request.subscription(), request.sink(), 0);
    return Objects.requireNonNullElse(bindings.findBinding(unregistered), unregistered);
  }

  /** At {@link #MAX_SINKS_PER_STREAM}, the oldest registration is deleted. */
  SinkName registerSink(RegisterSink request) {
    SinkName replaced = request.replaced();
    SinkName current =
        findSink(new FindSink(replaced.streamId(), replaced.subscription(), replaced.sink()));
    if (!current.equals(replaced)) {
      return current;
    }
    requireLength("sink", current.sink());
    List<SinkName> sinks = bindings.listSinks(current.streamId());
    if (current.version() == 0 && sinks.size() >= MAX_SINKS_PER_STREAM) {
      sinks.stream()
          .min(Comparator.comparingLong(SinkName::version))
          .ifPresent(oldest -> transaction.delete(new ConnectorRow(oldest)));
    }
    SinkName registered =
        new SinkName(
            current.streamId(), current.subscription(), current.sink(), transaction.getVersion());
    transaction.put(new ConnectorRow(registered));
    return registered;
  }

  private static void requireLength(String kind, String name) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a %s name has at most %d characters".formatted(kind, MAX_NAME_LENGTH));
    }
  }
}
