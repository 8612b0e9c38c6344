package dev.pawl.control.validation;

import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.LoadLimitException;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates uploaded modules off the control loop, which is the only thread that calls it. */
public final class ModuleValidator {
  private static final Logger LOG = LoggerFactory.getLogger(ModuleValidator.class);
  private static final long MAX_UNANSWERED_BYTES_PER_TENANT = 64 << 20;
  private static final int STREAM_BYTES = 1 << 10;
  private static final int MODULE_BYTES = 512;
  private static final int ENTRY_BYTES = 256;
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** The modules that the node has charged to the pool. Thread-safe. */
  public interface LoadedModules {
    /** Returns null unless {@code code} is loaded and active, and the tenant itself has used it. */
    @Nullable GuestModule findTenantModule(int tenantId, CodeId code);

    boolean isCharged(CodeId code);

    /** Throws a {@link PawlException} unless the tenant's share of the pool has this much free. */
    void requireRoom(int tenantId, long sizeBytes);

    /**
     * Keeps {@code module} charged and loaded until the result runs, so that the catalog's version
     * takes it over without a gap. Throws a {@link PawlException} if it does not fit in the pool.
     */
    Runnable reserveModule(int tenantId, CodeId code, Source source, GuestModule module);
  }

  /** What a version is loaded from. */
  public record Source(byte[] wasm, ExecutionLevel level, byte[] config) {
    public int getSizeBytes() {
      return wasm.length + config.length;
    }
  }

  /** Unless it {@code isStaged} as blobs, its source goes into rows of the catalog. */
  public record ValidModule(Source source, VersionRules.Code code, boolean isStaged) {
    public ValidModule(Source source, VersionRules.Code code) {
      this(source, code, false);
    }

    public ValidModule asStaged() {
      return new ValidModule(source, code, true);
    }
  }

  private record Upload(
      int tenantId,
      Source source,
      Responder responder,
      BiConsumer<ValidModule, Responder> onValid,
      BiConsumer<Failure, Responder> onInvalid) {}

  /** A tenant's deployments that have no answer yet. */
  private static final class Backlog {
    final Queue<Upload> unvalidated = new ArrayDeque<>();
    long unansweredBytes;
  }

  private final GuestRuntime runtime;
  private final Pool pool;
  private final LoadedModules loadedModules;
  private final TenantExecutor backgroundExecutor;
  private final Executor loopExecutor;
  private final Map<Integer, Backlog> backlogsByTenant = new HashMap<>();

  /** A deployed module must fit in {@code pool}. */
  public ModuleValidator(
      GuestRuntime runtime,
      Pool pool,
      LoadedModules loadedModules,
      TenantExecutor backgroundExecutor,
      Executor loopExecutor) {
    this.loadedModules = loadedModules;
    this.runtime = runtime;
    this.pool = pool;
    this.backgroundExecutor = backgroundExecutor;
    this.loopExecutor = loopExecutor;
  }

  /**
   * Fails the request for lack of resources, or passes its result to {@code onValid} or {@code
   * onInvalid} with the responder that must answer it. A tenant's modules are validated one at a
   * time, so that they keep their order and cannot fill the background executor.
   */
  public void validate(
      int tenantId,
      Source source,
      Responder responder,
      BiConsumer<ValidModule, Responder> onValid,
      BiConsumer<Failure, Responder> onInvalid) {
    Consumer<Failure> refuse = failure -> onInvalid.accept(failure, responder);
    if (refuseIfTooLarge(refuse, "module", source.wasm(), Limits.MAX_MODULE_BYTES)
        || refuseIfTooLarge(refuse, "configuration", source.config(), Limits.MAX_CONFIG_BYTES)) {
      return;
    }
    Backlog backlog = backlogsByTenant.computeIfAbsent(tenantId, _ -> new Backlog());
    int costBytes = source.getSizeBytes() + REQUEST_OVERHEAD_BYTES;
    if (backlog.unansweredBytes + costBytes > MAX_UNANSWERED_BYTES_PER_TENANT) {
      responder.fail(
          ErrorCode.UNAVAILABLE, "too many of this tenant's deployments are in progress");
      return;
    }
    backlog.unansweredBytes += costBytes;
    Runnable release =
        () -> {
          backlog.unansweredBytes -= costBytes;
          if (backlog.unansweredBytes == 0) {
            backlogsByTenant.remove(tenantId);
          }
        };
    backlog.unvalidated.add(
        new Upload(tenantId, source, responder.whenAnswered(release), onValid, onInvalid));
    if (backlog.unvalidated.size() == 1) {
      validateFirst(backlog.unvalidated);
    }
  }

  /** Estimates the memory of a stream's row and cached forms, which the pool is charged for. */
  public static long estimateDefinitionBytes(StreamDefinition stream) {
    return STREAM_BYTES
        + (long) ENTRY_BYTES * stream.subscriptions().size()
        + stream.modules().stream()
            .mapToLong(module -> MODULE_BYTES + (long) ENTRY_BYTES * module.versions().size())
            .sum();
  }

  /** A module whose code is loaded already needs only this room, and gets no other check. */
  public void requireRoomForDefinition(int tenantId) {
    loadedModules.requireRoom(tenantId, STREAM_BYTES + MODULE_BYTES + ENTRY_BYTES);
  }

  /**
   * Throws a {@link PawlException} if the active versions of {@code streams}, which are one
   * tenant's, would take over half of the pool. Within that, they fit in a node's cache together.
   */
  public void requireTenantShare(Stream<StreamDefinition> streams) {
    Map<CodeId, Long> bytesByCode = new HashMap<>();
    streams
        .flatMap(stream -> stream.modules().stream())
        .flatMap(module -> module.versions().stream().filter(module::isActive))
        .forEach(
            version ->
                bytesByCode.put(
                    version.getCodeId(), version.estimateLoadedBytes() + version.configBytes()));
    long totalBytes = bytesByCode.values().stream().mapToLong(Long::longValue).sum();
    if (totalBytes > pool.getCapacity() / 2) {
      throw new PawlException(
          ErrorCode.QUOTA_EXCEEDED,
          "a tenant's current modules would take %d bytes when compiled, over half of the %d of the node's pool %s; remove a module, or raise memory-mib"
              .formatted(totalBytes, pool.getCapacity(), pool.getName()));
    }
  }

  public Pool getPool() {
    return pool;
  }

  public boolean isCharged(CodeId code) {
    return loadedModules.isCharged(code);
  }

  /**
   * Passes what the pool would be charged for {@code source} to {@code onMeasured}, on the loop.
   */
  public void measureModule(Source source, LongConsumer onMeasured) {
    backgroundExecutor.execute(
        Principal.ALL_TENANTS,
        () -> {
          long sizeBytes = source.getSizeBytes() + measureLoadedBytes(source);
          loopExecutor.execute(() -> onMeasured.accept(sizeBytes));
        });
  }

  /** Tells {@code onChecked}, on the loop, whether {@code source} may declare another layout. */
  public void checkLayout(int tenantId, Source source, int layout, Consumer<Boolean> onChecked) {
    backgroundExecutor.execute(
        tenantId,
        () -> {
          boolean mayDiffer = mayDeclareOtherLayout(source, layout);
          loopExecutor.execute(() -> onChecked.accept(mayDiffer));
        });
  }

  private boolean mayDeclareOtherLayout(Source source, int layout) {
    try {
      StateVersions declared =
          runtime.load(source.wasm(), source.level(), source.config()).getStateVersions();
      return declared != null && declared.current() != layout;
    } catch (InvalidModuleException _) {
      return true;
    }
  }

  private long measureLoadedBytes(Source source) {
    try {
      return runtime.load(source.wasm(), source.level(), source.config()).getLoadedBytes();
    } catch (InvalidModuleException _) {
      return 0; // No node loads it, and each logs why.
    }
  }

  private static boolean refuseIfTooLarge(
      Consumer<Failure> refuse, String subject, byte[] bytes, int maxBytes) {
    if (bytes.length > maxBytes) {
      refuse.accept(
          Failure.of(
              ErrorCode.TOO_LARGE,
              "the %s has %d bytes, over the limit of %d"
                  .formatted(subject, bytes.length, maxBytes)));
    }
    return bytes.length > maxBytes;
  }

  private void validateFirst(Queue<Upload> uploads) {
    Upload upload = uploads.element();
    backgroundExecutor.execute(
        upload.tenantId(),
        () -> {
          Runnable outcome = load(upload);
          loopExecutor.execute(
              () -> {
                uploads.remove();
                if (!uploads.isEmpty()) {
                  validateFirst(uploads);
                }
                outcome.run();
              });
        });
  }

  /** Runs in the background, and returns what the loop then does. */
  private Runnable load(Upload upload) {
    Responder responder = upload.responder();
    try {
      Source source = upload.source();
      CodeId codeId =
          new CodeId(
              Secrets.computeSha256(source.wasm()),
              source.level().ordinal(),
              source.config().length == 0
                  ? CodeId.NO_CONFIG
                  : Secrets.computeSha256(source.config()));
      GuestModule loaded = loadedModules.findTenantModule(upload.tenantId(), codeId);
      GuestModule module =
          loaded != null
              ? loaded
              : runtime.load(
                  source.wasm(), source.level(), source.config(), pool.getCapacity() / 2);
      var code =
          new VersionRules.Code(
              codeId,
              source.wasm().length,
              source.config().length,
              module.getImageBytes(),
              module.hasCallback(Callback.UPGRADE),
              module.getStateVersions(),
              module.getLoadedBytes());
      if (loaded != null) {
        return () -> upload.onValid().accept(new ValidModule(source, code), responder);
      }
      Runnable release = loadedModules.reserveModule(upload.tenantId(), codeId, source, module);
      // The node's copy of the catalog gets the version at the end of the turn that answers.
      Responder releasing = responder.whenAnswered(() -> loopExecutor.execute(release));
      return () -> upload.onValid().accept(new ValidModule(source, code), releasing);
    } catch (PawlException e) {
      return () -> responder.fail(e.toFailure());
    } catch (LoadLimitException e) {
      String message =
          "%s, which is half of the node's pool %s; shrink it, or raise memory-mib"
              .formatted(e.getMessage(), pool.getName());
      return () -> responder.fail(ErrorCode.QUOTA_EXCEEDED, message);
    } catch (InvalidModuleException e) {
      Failure failure = Failure.of(ErrorCode.INVALID_MODULE, String.valueOf(e.getMessage()));
      return () -> upload.onInvalid().accept(failure, responder);
    } catch (RuntimeException e) {
      LOG.error("The loader failed on an uploaded module", e);
      return () -> responder.fail(ErrorCode.INTERNAL, "the loader failed on this module: " + e);
    }
  }
}
