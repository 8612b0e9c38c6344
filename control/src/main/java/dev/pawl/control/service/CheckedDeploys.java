package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.LayoutRules;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.revisions.PartitionPoller;
import dev.pawl.control.revisions.RevisionBarrier;
import dev.pawl.control.revisions.RevisionRounds;
import dev.pawl.control.service.ChangeExecutor.Attempt;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.VersionUsage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides a change of a module while its stream is held. If the new version may not accept the
 * layout of every instance, it first has the partitions count them. The hold keeps callbacks and
 * puts from outdating those counts.
 */
final class CheckedDeploys {
  private final CatalogWriter writer;
  private final PartitionPoller poller;
  private final RevisionRounds rounds;
  private final ChangeExecutor changes;

  CheckedDeploys(
      CatalogWriter writer, PartitionPoller poller, RevisionRounds rounds, ChangeExecutor changes) {
    this.writer = writer;
    this.poller = poller;
    this.rounds = rounds;
    this.changes = changes;
  }

  void changeWhileHeld(
      int streamId, Attempt attempt, ModuleChange target, Function<Transaction, Record> command) {
    new HeldChange(streamId, attempt, target, command).enqueue();
  }

  private final class HeldChange {
    private final int streamId;
    private final Attempt attempt;
    private final ModuleChange target;
    private final Function<Transaction, Record> command;

    HeldChange(
        int streamId, Attempt attempt, ModuleChange target, Function<Transaction, Record> command) {
      this.streamId = streamId;
      this.attempt = attempt;
      this.target = target;
      this.command = command;
    }

    void enqueue() {
      rounds.checkWhileHeld(streamId, attempt.responder()::fail, this::countInstances);
    }

    private void countInstances(Consumer<Runnable> onChecked) {
      ModuleDefinition module = findModuleToCheck();
      if (module == null) {
        onChecked.accept(() -> decide(null, List.of()));
        return;
      }
      List<VersionUsage> usages = new ArrayList<>();
      poller.poll(
          writer.getCatalog().getStreamPartitions(streamId),
          new GetModuleUsage(List.of(new ModuleId(streamId, module.id()))),
          RevisionBarrier.HEDGE_INTERVAL_MILLIS,
          RevisionBarrier.TIMEOUT_MILLIS,
          (_, reply) -> reply.modules().forEach(usage -> usages.addAll(usage.versions())),
          laggingPartitions ->
              onChecked.accept(
                  laggingPartitions.isEmpty()
                      ? () -> decide(module.id(), usages)
                      : () ->
                          attempt
                              .responder()
                              .fail(RevisionRounds.createLagFailure(laggingPartitions))));
    }

    /** An earlier change of the same round may have made other counts necessary. */
    private void decide(@Nullable Integer countedModuleId, List<VersionUsage> usages) {
      ModuleDefinition module = findModuleToCheck();
      if (module == null) {
        changes.executeWhileHeld(attempt, command);
      } else if (countedModuleId == null || countedModuleId != module.id()) {
        enqueue();
      } else {
        String path = String.join("/", target.tenant(), target.stream(), target.module());
        changes.executeWhileHeld(
            attempt,
            transaction -> {
              Record result = command.apply(transaction);
              LayoutRules.requireAccepted(module, usages, path);
              return result;
            });
      }
    }

    /** Runs the command without effect, and returns the resulting module if that needs counts. */
    private @Nullable ModuleDefinition findModuleToCheck() {
      Catalog catalog = writer.getCatalog();
      if (!catalog.isEnabled(ClusterFeature.DECLARED_LAYOUTS)
          || !(target instanceof DeployModule || target instanceof SetModuleConfig)) {
        return null;
      }
      ModuleDefinition after;
      try {
        after = ((Deployment) command.apply(new Transaction(catalog))).module();
      } catch (PawlException _) {
        return null;
      }
      ModuleDefinition before = catalog.findModule(new ModuleId(streamId, after.id()));
      // With another configuration, a binary accepts the same layouts. Only an inferred version
      // also depends on earlier binaries, which would not get that configuration.
      return before != null
              && before.getCurrentVersion().number() != after.getCurrentVersion().number()
              && (target instanceof DeployModule || after.getCurrentVersion().isLayoutInferred())
              && LayoutRules.needsCounts(after)
          ? after
          : null;
    }
  }
}
