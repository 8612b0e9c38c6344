package dev.pawl.control.catalog;

import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayDeque;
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

  private final Replica replica;
  private final Listener listener;
  private final Queue<Proposal> uncommitted = new ArrayDeque<>();
  private final Map<String, Mutation> unflushedByKey = new LinkedHashMap<>();
  private Catalog catalog = Catalog.EMPTY;
  private boolean isLoaded;
  private @Nullable CatalogWriter writer;

  public CatalogMachine(Replica replica, Listener listener) {
    this.replica = replica;
    this.listener = listener;
    replica.getStore().read(CatalogMachine::readCatalog, this::onLoaded);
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
    List<Mutation> mutations = CatalogFormat.decodeEntry(payload);
    advance(catalog.apply(mutations), mutations);
    listener.onCommitted(catalog, mutations);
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
      // A removed tenant's code and configuration are erased with its keys.
      if (mutation.isDeletion() && mutation.row() instanceof Row.BinaryRow) {
        batch.requestPurge(WriteBatch.UNKNOWN_TIME);
      }
    }
    unflushedByKey.clear();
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

  Catalog getCatalog() {
    return catalog;
  }

  void propose(Transaction transaction) {
    List<Mutation> mutations = transaction.finish();
    if (!mutations.isEmpty()) {
      advance(transaction.getCatalog(), mutations);
      byte[] entry = CatalogFormat.encodeEntry(mutations);
      long index =
          transaction.isDestructive() ? replica.proposeDestructive(entry) : replica.propose(entry);
      uncommitted.add(new Proposal(index, catalog, mutations));
    }
  }

  private void advance(Catalog next, List<Mutation> mutations) {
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
    replica.requestFlush();
  }

  private void onLoaded(Catalog stored) {
    catalog = stored;
    isLoaded = true;
    listener.onCommitted(stored, List.of());
  }

  private static Catalog readCatalog(StoreReader.View view) {
    Catalog result = Catalog.EMPTY;
    List<KeyValue> rows = view.scan(CatalogFormat.KEY_RANGE, SCAN_BYTES);
    while (!rows.isEmpty()) {
      result = result.apply(rows.stream().map(CatalogFormat::decodeRow).toList());
      rows = view.scan(CatalogFormat.KEY_RANGE.startAfter(rows.getLast().key()), SCAN_BYTES);
    }
    return result;
  }
}
