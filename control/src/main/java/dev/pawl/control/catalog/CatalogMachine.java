package dev.pawl.control.catalog;

import dev.pawl.control.catalog.CatalogFormat.Entry;
import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of group 0, which only the control loop calls. The leader's catalog is
 * speculative, so the listener sees a version only once its entry is committed.
 */
public final class CatalogMachine implements StateMachine {
  private static final int SCAN_BYTES = 4 << 20;

  /** Observes the state machine. */
  public interface Listener {
    /**
     * Passes a committed version and the mutations that led to it. A state machine that is rebuilt
     * repeats versions, and starts with its stored one, with no mutations.
     */
    void onCommitted(Catalog catalog, List<Mutation> mutations);

    void onLeadershipGained(CatalogWriter writer);

    void onLeadershipLost();
  }

  private record Proposal(long index, Catalog catalog, List<Mutation> mutations) {}

  private record Stored(Catalog catalog, List<Entry> decisions) {}

  private final Replica replica;
  private final Listener listener;
  private final Queue<Proposal> uncommitted = new ArrayDeque<>();
  private final Map<String, Mutation> unflushedByKey = new LinkedHashMap<>();
  private final Decisions decisions = new Decisions();
  private Catalog catalog = Catalog.EMPTY;
  private boolean isLoaded;
  private @Nullable CatalogWriter writer;

  public CatalogMachine(Replica replica, Listener listener) {
    this.replica = replica;
    this.listener = listener;
    replica.getStore().read(CatalogMachine::readStored, this::onLoaded);
  }

  public boolean hasUncommittedProposals() {
    return !uncommitted.isEmpty();
  }

  /** Publishes this replica's own proposals, which can commit after it has stopped leading. */
  public void onCommitIndex(long commitIndex) {
    while (!uncommitted.isEmpty() && uncommitted.element().index() <= commitIndex) {
      Proposal proposal = uncommitted.remove();
      listener.onCommitted(proposal.catalog(), proposal.mutations());
    }
  }

  @Override
  public boolean isLoaded() {
    return isLoaded;
  }

  @Override
  public boolean apply(long index, byte[] payload) {
    onCommitIndex(index);
    List<Mutation> mutations = applyEntry(CatalogFormat.decodeEntry(payload));
    if (!mutations.isEmpty()) {
      listener.onCommitted(catalog, mutations);
    }
    return true;
  }

  @Override
  public void onLeadershipGained() {
    writer = new CatalogWriter(this, replica);
    listener.onLeadershipGained(writer);
  }

  @Override
  public void proposePending() {
    // Each transaction is proposed as it ends.
  }

  @Override
  public void onLeadershipLost() {
    if (writer != null) {
      writer.close();
      writer = null;
      listener.onLeadershipLost();
    }
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    for (Mutation mutation : unflushedByKey.values()) {
      CatalogFormat.addToBatch(mutation, batch);
      // A removed tenant's code, configuration and results are erased with its keys.
      if (mutation.isDeletion()
          && (mutation.row() instanceof Row.BinaryRow
              || mutation.row() instanceof Row.StreamRow
              || mutation.row() instanceof Row.TenantRow)) {
        batch.requestPurge(WriteBatch.UNKNOWN_TIME);
      }
    }
    unflushedByKey.clear();
    decisions.collectChanges(batch);
  }

  @Override
  public void onChangesStored() {
    // The store is read only at the start.
  }

  @Override
  public void close() {
    uncommitted.clear();
    onLeadershipLost();
  }

  /** Returns the catalog without the {@link Decisions}. */
  Catalog getCatalog() {
    return catalog;
  }

  int getDecisionCount() {
    return decisions.getCount();
  }

  void propose(Entry entry) {
    List<Mutation> mutations = applyEntry(entry);
    long index = replica.propose(CatalogFormat.encodeEntry(entry));
    if (!mutations.isEmpty()) {
      uncommitted.add(new Proposal(index, catalog, mutations));
    }
  }

  /** Returns the mutations by which {@code entry} changes the catalog. */
  private List<Mutation> applyEntry(Entry entry) {
    replica.requestFlush();
    return switch (entry.kind()) {
      case TRANSACTION -> applyMutations(entry.mutations());
      case EFFECT -> applyMutations(decisions.removeFirst());
      case DECISION -> {
        decisions.add(entry.mutations());
        yield List.of();
      }
      case CANCELLATION -> {
        decisions.cancelAll();
        yield List.of();
      }
    };
  }

  private List<Mutation> applyMutations(List<Mutation> mutations) {
    Catalog next = catalog.apply(mutations);
    boolean isEpochStart =
        EpochStart.getEpochOfVersion(next.getVersion())
            > EpochStart.getEpochOfVersion(catalog.getVersion());
    if (next.getVersion() != catalog.getVersion() + 1 && !isEpochStart) {
      throw new IllegalStateException(
          "catalog version %d follows version %d"
              .formatted(next.getVersion(), catalog.getVersion()));
    }
    catalog = next;
    mutations.forEach(mutation -> unflushedByKey.put(mutation.row().getKey(), mutation));
    return mutations;
  }

  private void onLoaded(Stored stored) {
    catalog = stored.catalog();
    stored.decisions().forEach(decision -> decisions.add(decision.mutations()));
    isLoaded = true;
    listener.onCommitted(catalog, List.of());
  }

  private static Stored readStored(StoreReader.View view) {
    List<Entry> decisions = new ArrayList<>();
    Catalog result = Catalog.EMPTY;
    List<KeyValue> rows = view.scan(CatalogFormat.KEY_RANGE, SCAN_BYTES);
    while (!rows.isEmpty()) {
      List<Mutation> mutations = new ArrayList<>();
      for (KeyValue row : rows) {
        if (CatalogFormat.isDecision(row)) {
          decisions.add(CatalogFormat.decodeEntry(row.value()));
        } else {
          mutations.add(CatalogFormat.decodeRow(row));
        }
      }
      result = result.apply(mutations);
      rows = view.scan(CatalogFormat.KEY_RANGE.startAfter(rows.getLast().key()), SCAN_BYTES);
    }
    return new Stored(result, decisions);
  }
}
