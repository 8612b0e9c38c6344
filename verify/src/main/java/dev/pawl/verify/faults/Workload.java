package dev.pawl.verify.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.sandbox.WatCompiler;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;

/** The tenant that one run creates for itself, and what the run's threads share. */
record Workload(
    PawlClient client, String tenant, int streamId, KeyDistribution keys, History history) {
  static final String STREAM = "messages";
  static final String MODULE = "digest";

  private static final Set<ErrorCode> TRANSIENT_ERRORS =
      EnumSet.of(ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);

  static Workload deployGuest(PawlClient client, KeyDistribution keys, History history)
      throws IOException, InvalidModuleException {
    String tenant = "verify-" + UUID.randomUUID();
    try (InputStream source = requireNonNull(Workload.class.getResourceAsStream("guest.wat"))) {
      byte[] wasm = WatCompiler.compile(new String(source.readAllBytes(), UTF_8));
      Admin admin = client.getAdmin();
      admin.createTenant(tenant);
      admin.deployModule(tenant, STREAM, MODULE, wasm, /* resetState= */ false);
    }
    return new Workload(client, tenant, client.findStream(tenant, STREAM).id(), keys, history);
  }

  /** Throws {@code error} unless an outage explains it. */
  static void requireTransient(PawlException error) {
    if (!TRANSIENT_ERRORS.contains(error.getCode())) {
      throw error;
    }
  }
}
