package dev.pawl.control.catalog;

import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.CountersRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.SubscriptionRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.sandbox.api.ExecutionLevel;
import java.util.List;

/**
 * Reads the catalog's rows of format version 1 as current rows. The layout is frozen: fields have
 * no tags, numbers are varints, and a row follows the name of its kind.
 */
public final class CatalogFormat1 {
  private static final NodeState[] NODE_STATES = {
    NodeState.ACTIVE, NodeState.DRAINING, NodeState.LEAVING, NodeState.REMOVED
  };

  /** In this version, the role {@code read} could commit cursors. */
  private static final Role[] ROLES = {Role.SEND, Role.CONSUME, Role.ADMIN};

  private CatalogFormat1() {}

  static List<Mutation> readEntry(WireReader reader) {
    return reader.readList(in -> new Mutation(readRow(in), in.readBoolean()));
  }

  public static Row readRow(WireReader in) {
    String kind = in.readString();
    return switch (kind) {
      case "ClusterRow" ->
          new ClusterRow(
              in.readVarint(),
              readPartitioner(in),
              in.readCount(),
              0,
              ClusterFeature.FIRST_VERSION);
      case "CountersRow" ->
          new CountersRow(
              in.readVarint(), in.readVarint(), in.readVarint(), in.readCount(), in.readCount());
      case "NodeRow" -> new NodeRow(readNodeSpec(in), in.readEnum(NODE_STATES));
      case "Assignment" -> readAssignment(in);
      case "TenantRow" -> new TenantRow(in.readCount(), in.readString(), readQuotas(in));
      case "StreamRow" -> readStreamRow(in);
      case "TokenRow" -> new TokenRow(readToken(in), in.readCount(), in.readString());
      case "BinaryRow" -> new BinaryRow(in.readString(), in.readSized());
      case "SubscriptionRow" -> new SubscriptionRow(readSubscription(in), in.readBoolean());
      default -> throw new MalformedDataException("unknown kind of row: " + kind);
    };
  }

  public static Partitioner readPartitioner(WireReader in) {
    return new Partitioner(in.readVarint(), in.readVarint(), in.readCount());
  }

  public static NodeSpec readNodeSpec(WireReader in) {
    return new NodeSpec(in.readCount(), in.readString(), in.readString());
  }

  private static Assignment readAssignment(WireReader in) {
    return new Assignment(
        in.readCount(),
        in.readVarint(),
        in.readList(WireReader::readCount),
        in.readList(WireReader::readCount),
        in.readVarint(),
        in.readList(WireReader::readCount));
  }

  private static Quotas readQuotas(WireReader in) {
    return new Quotas(
        in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint());
  }

  private static StreamDefinition readStream(WireReader in) {
    return new StreamDefinition(
        in.readCount(),
        in.readCount(),
        in.readString(),
        in.readString(),
        in.readBoolean(),
        in.readList(CatalogFormat1::readModule),
        in.readList(CatalogFormat1::readSubscription));
  }

  private static ModuleDefinition readModule(WireReader in) {
    return new ModuleDefinition(
        in.readCount(), in.readString(), in.readList(CatalogFormat1::readVersion));
  }

  private static ModuleDefinition.Version readVersion(WireReader in) {
    return new ModuleDefinition.Version(
        in.readCount(),
        in.readString(),
        in.readCount(),
        in.readVarint(),
        Format1Layouts.UNASSIGNED,
        ExecutionLevel.START_FUNCTION.ordinal(),
        /* imageBytes= */ 0,
        /* restoredNumber= */ 0,
        /* isForced= */ false);
  }

  /** Skips the ids of recent deployments, which only a client of this version could retry. */
  private static StreamRow readStreamRow(WireReader in) {
    StreamDefinition stream = readStream(in);
    for (int remaining = in.readCount(); remaining > 0; remaining--) {
      in.readVarint();
      in.readString();
      in.readCount();
    }
    return new StreamRow(stream);
  }

  private static Subscription readSubscription(WireReader in) {
    return new Subscription(in.readCount(), in.readString());
  }

  private static Token readToken(WireReader in) {
    return new Token(
        in.readString(),
        in.readBoolean() ? in.readString() : null,
        in.readEnum(ROLES),
        in.readVarint(),
        null);
  }
}
