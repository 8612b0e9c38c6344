package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.Removal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the {@link Removal}s that partitions remember and that an accepted loss has undone in the
 * catalog. An object that the catalog no longer has needs nothing.
 */
final class UndoneRemovals {
  private static final Logger LOG = LoggerFactory.getLogger(UndoneRemovals.class);

  private final CatalogWriter writer;
  private final Set<Removal> removals;

  UndoneRemovals(CatalogWriter writer, Set<Removal> removals) {
    this.writer = writer;
    this.removals = removals;
  }

  void revokeTokens() {
    writer.getCatalog().getTokens().stream()
        .map(row -> row.token().id())
        .filter(id -> removals.contains(Removal.ofToken(id)))
        .forEach(
            id ->
                repeatChange(
                    "revocation of token " + id,
                    transaction ->
                        new TenantCommands(transaction, Principal.OPERATOR).revokeToken(id)));
  }

  /** Removes the tenants, streams and modules. No message may have been applied since the loss. */
  void removeObjects() {
    // A module's removal precedes that of its instances, which then needs nothing.
    for (Removal removal : removals.stream().sorted(Comparator.comparing(Removal::kind)).toList()) {
      Catalog catalog = writer.getCatalog();
      TenantRow tenant =
          removal.kind() == Removal.Kind.TENANT ? catalog.findTenant((int) removal.id()) : null;
      if (tenant != null) {
        repeatChange(
            "removal of tenant " + tenant.name(),
            transaction ->
                new TenantCommands(transaction, Principal.OPERATOR).removeTenant(tenant.name()));
      } else {
        listAffectedStreams(removal).forEach(stream -> removeFromStream(removal, stream));
      }
    }
  }

  /** Returns the streams that would lose data in {@link #removeObjects}. */
  List<Integer> listAffectedStreamIds() {
    return removals.stream()
        .flatMap(removal -> listAffectedStreams(removal).stream())
        .map(stream -> stream.definition().id())
        .toList();
  }

  private List<StreamRow> listAffectedStreams(Removal removal) {
    Catalog catalog = writer.getCatalog();
    if (removal.kind() == Removal.Kind.TENANT) {
      TenantRow tenant = catalog.findTenant((int) removal.id());
      return tenant == null ? List.of() : List.copyOf(catalog.getStreams(tenant));
    }
    StreamRow stream = catalog.findStreamRow(removal.streamId());
    // An unfinished restore is discarded as a whole.
    if (stream == null || catalog.isRestoring(removal.streamId())) {
      return List.of();
    }
    return removal.kind() == Removal.Kind.STREAM
            || stream.definition().modules().stream().anyMatch(it -> isOfModule(removal, it))
        ? List.of(stream)
        : List.of();
  }

  private void removeFromStream(Removal removal, StreamRow row) {
    StreamDefinition stream = row.definition();
    String path = stream.tenant() + "/" + stream.name();
    if (removal.kind() == Removal.Kind.STREAM) {
      repeatChange(
          "removal of stream " + path,
          transaction ->
              new ModuleCommands(transaction, Principal.OPERATOR)
                  .removeStream(stream.tenant(), stream.name()));
      return;
    }
    List<ModuleDefinition> modules = new ArrayList<>(stream.modules());
    ModuleDefinition module =
        modules.stream().filter(it -> isOfModule(removal, it)).findFirst().orElseThrow();
    boolean isReset = removal.kind() == Removal.Kind.MODULE_STATE;
    repeatChange(
        (isReset ? "reset" : "removal") + " of module " + path + "/" + module.name(),
        transaction -> {
          if (isReset) {
            modules.set(
                modules.indexOf(module), resetState(module, transaction.allocateObjectId()));
          } else {
            modules.remove(module);
            transaction.addRemoval(module.describeRemoval(stream.id()));
          }
          transaction.put(row.withModules(modules));
        });
  }

  private static boolean isOfModule(Removal removal, ModuleDefinition module) {
    return module.id() == removal.id()
        || removal.equals(module.describeRemoval(removal.streamId()));
  }

  /** The deploy's code is lost, so the module keeps its own. */
  private static ModuleDefinition resetState(ModuleDefinition module, int newId) {
    int firstId = module.firstId() == 0 ? module.id() : module.firstId();
    return new ModuleDefinition(
        newId, module.name(), module.versions(), module.lastRollout(), firstId);
  }

  private void repeatChange(String description, Consumer<Transaction> change) {
    LOG.warn("Repeating the {}, which an accepted loss has undone", description);
    writer.update(
        change.andThen(
            transaction -> {
              if (transaction.needsEnforcement()) {
                transaction.requireEnforcement();
              }
            }));
  }
}
