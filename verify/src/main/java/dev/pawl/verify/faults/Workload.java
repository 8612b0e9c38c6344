package dev.pawl.verify.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** The tenant that one run creates for itself, and what the run's threads share. */
record Workload(
    PawlClient client,
    String tenant,
    int streamId,
    int stateBytes,
    KeyDistribution keys,
    History history) {
  static final String STREAM = "messages";
  static final String MODULE = "digest";

  private static final Set<ErrorCode> TRANSIENT_ERRORS =
      EnumSet.of(ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);

  static Workload deployGuest(
      PawlClient client, int stateBytes, KeyDistribution keys, History history)
      throws IOException, InvalidModuleException {
    String tenant = "verify-" + UUID.randomUUID();
    try (InputStream source = requireNonNull(Workload.class.getResourceAsStream("guest.wat"))) {
      String template = new String(source.readAllBytes(), UTF_8);
      byte[] wasm =
          WatCompiler.compile(template.replace("STATE_BYTES", Integer.toString(stateBytes)));
      Admin admin = client.getAdmin();
      admin.createTenant(tenant);
      admin.deployModule(tenant, STREAM, MODULE, wasm, /* resetState= */ false);
    }
    return new Workload(
        client, tenant, client.findStream(tenant, STREAM).id(), stateBytes, keys, history);
  }

  GuestState decodeState(byte[] bytes) {
    return GuestState.decode(bytes, stateBytes);
  }

  /** Counts the instances that each node owns, from the leaders in {@code status}. */
  Map<Integer, Long> countInstancesByOwner(ClusterStatus status) {
    StreamRouting routing = client.getStreamRouting(streamId);
    return history.listKeysWithState().stream()
        .map(routing::getPartition)
        .collect(Collectors.groupingBy(status.leaderIdsByGroup()::get, Collectors.counting()));
  }

  /** Throws {@code error} unless an outage explains it. */
  static void requireTransient(PawlException error) {
    if (!TRANSIENT_ERRORS.contains(error.getCode())) {
      throw error;
    }
  }
}
