package dev.pawl.control.service;

import dev.pawl.control.blob.BlobStager;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.service.ChangeExecutor.Attempt;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.control.validation.ModuleValidator.Source;
import dev.pawl.control.validation.ModuleValidator.ValidModule;
import dev.pawl.protocol.CatalogRequest.Binary;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.GetModuleConfig;
import dev.pawl.protocol.CatalogRequest.ModuleConfig;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.StateVersions;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The steps of requests that read or store binaries and configurations, for one term. */
final class BinaryRequests {
  private final CatalogWriter writer;
  private final BlobStager stager;
  private final ChangeExecutor changes;

  BinaryRequests(CatalogWriter writer, BlobStager stager, ChangeExecutor changes) {
    this.writer = writer;
    this.stager = stager;
    this.changes = changes;
  }

  /** Completes a deploy or a change of configuration with the part that it inherits. */
  void readSource(
      Attempt attempt, ModuleCommands.Inheritance inheritance, Consumer<Source> onRead) {
    ExecutionLevel level = inheritance.level();
    readUnlessEmpty(
        inheritance.sha256(),
        bytes ->
            onRead.accept(
                attempt.request() instanceof DeployModule deploy
                    ? new Source(
                        deploy.wasm(), level, Objects.requireNonNullElse(deploy.config(), bytes))
                    : new Source(bytes, level, ((SetModuleConfig) attempt.request()).config())),
        failure ->
            refuse(
                attempt,
                failure,
                "the module's code was lost with every node that had it; deploy it with its configuration"));
  }

  /**
   * Refuses a conversion of the states of a version whose declared layout a leader of release 0.2.0
   * has ignored. They have the declared form under another number, and would convert again.
   */
  void checkIgnoredLayout(
      Attempt attempt, ValidModule valid, ModuleValidator validator, Runnable onAccepted) {
    Version current = findConvertedVersion(attempt, valid);
    if (current == null || !current.isLayoutInferred()) {
      onAccepted.run();
      return;
    }
    Consumer<Boolean> decide =
        mayDiffer -> {
          if (!mayDiffer) {
            onAccepted.run();
            return;
          }
          String message =
              "release 0.2.0 has ignored the state_version of version %d and given it layout %d, so on_upgrade would convert its states again; deploy a binary that declares state_version %d and exports no on_upgrade, and number later layouts from there"
                  .formatted(current.number(), current.layout(), current.layout());
          changes.execute(
              attempt,
              _ -> {
                throw new PawlException(ErrorCode.INVALID_ARGUMENT, message);
              });
        };
    // The deploy may be what replaces a lost binary.
    Consumer<Failure> onUnread =
        failure -> {
          if (failure.code() == ErrorCode.NOT_FOUND) {
            onAccepted.run();
          } else {
            failUnlessDecided(attempt, failure);
          }
        };
    stager.read(
        current.sha256(),
        binary -> {
          if (!StateVersions.isDeclaredIn(binary)) {
            onAccepted.run();
            return;
          }
          readUnlessEmpty(
              current.configSha256(),
              config ->
                  validator.checkLayout(
                      attempt.responder().getPrincipal().tenantId(),
                      new Source(binary, valid.source().level(), config),
                      current.layout(),
                      decide),
              onUnread);
        },
        onUnread);
  }

  /** Returns the current version, if {@code attempt} deploys a declared conversion over it. */
  private @Nullable Version findConvertedVersion(Attempt attempt, ValidModule valid) {
    if (!(attempt.request() instanceof DeployModule deploy)
        || deploy.resetState()
        || !valid.code().exportsUpgrade()
        || valid.code().stateVersions() == null) {
      return null;
    }
    StreamDefinition stream = writer.getCatalog().findStream(deploy.tenant(), deploy.stream());
    ModuleDefinition module =
        stream == null ? null : StaleTargetCheck.findModule(stream, deploy.module());
    return module == null ? null : module.getCurrentVersion();
  }

  /**
   * Makes the bytes of a request durable, also if it changes nothing, which repairs a lost blob.
   *
   * @param onStaged takes the attempt that then stands for {@code attempt}
   */
  void stageSource(Attempt attempt, ValidModule valid, Consumer<Attempt> onStaged) {
    CodeId code = valid.code().id();
    Map<String, byte[]> contentsByHash = new TreeMap<>();
    if (attempt.request() instanceof DeployModule) {
      contentsByHash.put(code.sha256(), valid.source().wasm());
    }
    if (code.hasConfig()
        && !(attempt.request() instanceof DeployModule deploy && deploy.config() == null)) {
      contentsByHash.put(code.configSha256(), valid.source().config());
    }
    stage(attempt, contentsByHash, onStaged);
  }

  /** Stores the request's binaries, and checks that those of its streams exist. */
  void stageRestore(Attempt attempt, RestoreObjects request, Consumer<Attempt> onStaged) {
    Map<String, byte[]> contentsByHash = new TreeMap<>();
    request.binaries().forEach(bytes -> contentsByHash.put(Sha256.computeHex(bytes), bytes));
    stage(
        attempt,
        contentsByHash,
        staged ->
            stager.findAll(
                request.streams().stream()
                    .flatMap(stream -> stream.listBinaryHashes().stream())
                    .iterator(),
                () -> onStaged.accept(staged),
                failure -> refuse(staged, failure, BackupCommands.MISSING_BINARY_MESSAGE)));
  }

  void getConfig(Responder responder, GetModuleConfig request) {
    Version current;
    try {
      current =
          new ModuleCommands(new Transaction(writer.getCatalog()), responder.getPrincipal())
              .getCurrentVersion(request.tenant(), request.stream(), request.module());
    } catch (PawlException refusal) {
      answer(responder, () -> responder.fail(refusal.toFailure()));
      return;
    }
    readUnlessEmpty(
        current.configSha256(),
        bytes ->
            answer(responder, () -> responder.reply(new ModuleConfig(current.number(), bytes))),
        failure -> responder.fail(ErrorCode.UNAVAILABLE, failure.message()));
  }

  /** A backup goes on without a replaced version whose blob is lost, but needs each active one. */
  void getBinary(Responder responder, String sha256) {
    Catalog catalog = writer.getCatalog();
    Runnable failAsRemoved =
        () -> responder.fail(ErrorCode.NOT_FOUND, "a module was removed during the backup");
    if (catalog.findBinary(sha256) == null && !catalog.isBinaryReferenced(sha256)) {
      answer(responder, failAsRemoved);
      return;
    }
    stager.read(
        sha256,
        bytes -> answer(responder, () -> responder.reply(new Binary(bytes))),
        failure -> {
          Optional<String> module = catalog.findModulesRunning(sha256).findFirst();
          if (failure.code() == ErrorCode.NOT_FOUND && module.isEmpty()) {
            answer(responder, failAsRemoved);
          } else {
            responder.fail(
                ErrorCode.UNAVAILABLE,
                failure.message() + module.map(path -> " of module " + path).orElse(""));
          }
        });
  }

  private void stage(
      Attempt attempt, Map<String, byte[]> contentsByHash, Consumer<Attempt> onStaged) {
    stager.stage(
        contentsByHash,
        release ->
            onStaged.accept(attempt.withResponder(attempt.responder().whenAnswered(release))),
        failure -> failUnlessDecided(attempt, failure));
  }

  private void readUnlessEmpty(
      String sha256, Consumer<byte[]> onRead, Consumer<Failure> onFailure) {
    if (sha256.isEmpty()) {
      onRead.accept(Bytes.EMPTY);
    } else {
      stager.read(sha256, onRead, onFailure);
    }
  }

  /** Only the absence of a blob from every node is final. */
  private void refuse(Attempt attempt, Failure readFailure, String absenceMessage) {
    if (readFailure.code() == ErrorCode.NOT_FOUND) {
      changes.execute(
          attempt,
          _ -> {
            throw new PawlException(ErrorCode.NOT_FOUND, absenceMessage);
          });
    } else {
      failUnlessDecided(attempt, readFailure);
    }
  }

  private void failUnlessDecided(Attempt attempt, Failure failure) {
    if (!changes.answerIfDecided(attempt)) {
      attempt.responder().fail(failure);
    }
  }

  private void answer(Responder responder, Runnable send) {
    if (writer.isOpen()) {
      writer.answerAfterConfirmation(responder, send);
    } else {
      CatalogWriter.failAsNotLeader(responder);
    }
  }
}
