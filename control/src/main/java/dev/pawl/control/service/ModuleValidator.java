package dev.pawl.control.service;

import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Limits;
import dev.pawl.sandbox.GuestRuntime;
import dev.pawl.sandbox.InvalidModuleException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Validates uploaded modules off the control loop, which is the only thread that calls it. */
public final class ModuleValidator {
  private static final long MAX_PENDING_BYTES_PER_TENANT = 64 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  private final GuestRuntime runtime;
  private final Executor backgroundExecutor;
  private final Executor loopExecutor;
  private final Map<Integer, Queue<Upload>> uploadsByTenant = new HashMap<>();
  private final Map<Integer, Long> pendingBytesByTenant = new HashMap<>();

  private record Upload(byte[] wasm, Responder responder, Consumer<BinaryRow> onValid) {
    long getCostBytes() {
      return (long) wasm.length + REQUEST_OVERHEAD_BYTES;
    }
  }

  public ModuleValidator(GuestRuntime runtime, Executor backgroundExecutor, Executor loopExecutor) {
    this.runtime = runtime;
    this.backgroundExecutor = backgroundExecutor;
    this.loopExecutor = loopExecutor;
  }

  /**
   * Passes a valid module to {@code onValid}, and fails the request otherwise. A tenant's modules
   * are validated one at a time, so that they keep their order and delay no other tenant's.
   */
  void validate(int tenantId, byte[] wasm, Responder responder, Consumer<BinaryRow> onValid) {
    Upload upload = new Upload(wasm, responder, onValid);
    long pendingBytes = pendingBytesByTenant.getOrDefault(tenantId, 0L) + upload.getCostBytes();
    if (wasm.length > Limits.MAX_MODULE_BYTES) {
      responder.fail(
          ErrorCode.TOO_LARGE,
          "the module has %d bytes, over the limit of %d"
              .formatted(wasm.length, Limits.MAX_MODULE_BYTES));
    } else if (pendingBytes > MAX_PENDING_BYTES_PER_TENANT) {
      responder.fail(ErrorCode.UNAVAILABLE, "too many of this tenant's modules await validation");
    } else {
      pendingBytesByTenant.put(tenantId, pendingBytes);
      Queue<Upload> uploads = uploadsByTenant.computeIfAbsent(tenantId, _ -> new ArrayDeque<>());
      uploads.add(upload);
      if (uploads.size() == 1) {
        validateFirst(tenantId, uploads);
      }
    }
  }

  private void validateFirst(int tenantId, Queue<Upload> uploads) {
    Upload upload = uploads.element();
    backgroundExecutor.execute(
        () -> {
          Runnable outcome = load(upload);
          loopExecutor.execute(
              () -> {
                uploads.remove();
                if (uploads.isEmpty()) {
                  uploadsByTenant.remove(tenantId);
                  pendingBytesByTenant.remove(tenantId);
                } else {
                  pendingBytesByTenant.merge(tenantId, -upload.getCostBytes(), Long::sum);
                  validateFirst(tenantId, uploads);
                }
                outcome.run();
              });
        });
  }

  /** Runs in the background, and returns what the loop then does. */
  private Runnable load(Upload upload) {
    try {
      runtime.load(upload.wasm());
      BinaryRow binary = new BinaryRow(Secrets.computeSha256(upload.wasm()), upload.wasm());
      return () -> upload.onValid().accept(binary);
    } catch (InvalidModuleException e) {
      return () ->
          upload.responder().fail(ErrorCode.INVALID_MODULE, String.valueOf(e.getMessage()));
    }
  }
}
