package dev.pawl.replication;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * A state machine whose state is a hash of all its commands, plus rows that must agree with it.
 * Like a partition, it batches commands into entries, and sometimes waits for the store in apply.
 */
public final class HashChainMachine implements StateMachine {
  private static final byte[] HEAD_KEY = {1};
  private static final byte ROW_PREFIX = 2;
  private static final int ROW_COUNT = 16;
  private static final int ROW_PADDING_BYTES = 40;

  private final Replica replica;
  private final LongSupplier termEpoch;
  private final BooleanSupplier usesReferences;
  private final GroupChecker checker;
  private final RandomGenerator random;
  private final long[] rows = new long[ROW_COUNT];
  private final Set<Integer> dirtyRowIndexes = new TreeSet<>();
  private final List<Long> pendingCommands = new ArrayList<>();
  private long hashBeforePending;
  private long commandCount;
  private long hash;
  private int storedFlushCount;
  private long lastCommandIndex;

  /** The command whose resulting hash the store lacks. */
  private long referencedIndex = NO_REFERENCES;

  private long blockedIndex;
  private boolean isWaitingForStore;
  private boolean isApplyBlocked;
  private long permittedEntryCount = Long.MAX_VALUE;
  private boolean isFlushBlocked;
  private boolean isLoaded;
  private boolean isWarmUpBlocked;
  private boolean isLeading;
  private boolean isFlushing;
  private boolean hasRequestedFlush;
  private boolean isClosed;
  private boolean proposesAtStart;

  /** {@code termEpoch} supplies the history epoch of the replica's current term. */
  HashChainMachine(
      Replica replica,
      LongSupplier termEpoch,
      BooleanSupplier usesReferences,
      GroupChecker checker,
      RandomGenerator random) {
    this.usesReferences = usesReferences;
    this.termEpoch = termEpoch;
    this.replica = replica;
    this.checker = checker;
    this.random = random;
    KeyRange range = new KeyRange(HEAD_KEY, new byte[] {ROW_PREFIX + 1});
    replica.getStore().read(view -> view.scan(range, Integer.MAX_VALUE), this::load);
  }

  public Replica getReplica() {
    return replica;
  }

  public long getCommandCount() {
    return commandCount;
  }

  long getHash() {
    return hash;
  }

  boolean isLeading() {
    return isLeading;
  }

  public void requestFlush() {
    hasRequestedFlush = true;
    replica.requestFlush();
  }

  public boolean isFlushing() {
    return isFlushing;
  }

  public int getStoredFlushCount() {
    return storedFlushCount;
  }

  void setApplyBlocked(boolean isBlocked) {
    isApplyBlocked = isBlocked;
  }

  /** From the first call on, each entry waits for a further call. */
  void permitOneEntry() {
    permittedEntryCount = 1;
    replica.resumeApplying();
  }

  public void setFlushBlocked(boolean isBlocked) {
    isFlushBlocked = isBlocked;
  }

  /** Applies a random command speculatively, and leaves it for {@link #proposePending}. */
  void stageCommand() {
    if (pendingCommands.isEmpty()) {
      hashBeforePending = hash;
    }
    pendingCommands.add(random.nextLong());
    execute(pendingCommands.getLast());
  }

  /** Makes each leadership begin with a command, as that of a partition does. */
  void enableStartCommand() {
    proposesAtStart = true;
  }

  public void write() {
    stageCommand();
    proposePending();
  }

  public void read() {
    proposePending();
    GroupChecker.ReadStart start = checker.startRead();
    long epoch = replica.getHistoryEpoch();
    long observedCount = commandCount;
    replica.afterConfirmedCommit(
        createAction(() -> checker.checkRead(start, epoch, observedCount)));
  }

  @Override
  public boolean isLoaded() {
    return isLoaded;
  }

  @Override
  public boolean isWarm() {
    return isLoaded && !isWarmUpBlocked;
  }

  void setWarmUpBlocked(boolean isBlocked) {
    isWarmUpBlocked = isBlocked;
  }

  @Override
  public boolean apply(long index, byte[] payload) {
    require(isLoaded && !isLeading, "apply while loading or leading");
    require(blockedIndex == 0 || blockedIndex == index, "apply skipped a blocked entry");
    if (blockedIndex == 0 && random.nextInt(20) == 0) {
      blockedIndex = index;
      isWaitingForStore = true;
      replica.getStore().read(view -> false, isWaiting -> isWaitingForStore = isWaiting);
    }
    if (isWaitingForStore || isApplyBlocked || permittedEntryCount == 0) {
      return false;
    }
    blockedIndex = 0;
    permittedEntryCount--;
    lastCommandIndex = index;
    WireReader reader = new WireReader(payload);
    require(reader.readLong() == hash, "entry " + index + " was proposed on another state");
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      execute(reader.readLong());
    }
    checker.checkEpochs(replica.getHistoryEpochs());
    if (!mayBeInherited()) {
      checker.checkCommittedState(replica.getHistoryEpoch(), commandCount, hash);
      checker.checkCommittedEntry(replica.getHistoryEpoch(), index, hash);
    }
    return true;
  }

  @Override
  public long getProposalMillis(byte[] payload) {
    return checker.inputs.getProposalMillis(payload);
  }

  static LogEntry omitInputs(LogEntry entry) {
    byte[] payload = entry.payload();
    return entry.type() != LogEntry.COMMAND
        ? entry
        : new LogEntry(
            entry.index(),
            entry.term(),
            LogEntry.COMMAND_WITHOUT_INPUTS,
            Arrays.copyOf(payload, payload.length - Long.BYTES));
  }

  @Override
  public void onLeadershipGained() {
    require(isLoaded && !isLeading && blockedIndex == 0, "onLeadershipGained in the wrong state");
    require(replica.getHistoryEpoch() == termEpoch.getAsLong(), "leading in an outdated epoch");
    checker.checkEpochs(replica.getHistoryEpochs());
    isLeading = true;
    if (proposesAtStart) {
      stageCommand();
    }
  }

  @Override
  public void proposePending() {
    require(isLeading, "proposePending while not leading");
    if (pendingCommands.isEmpty()) {
      return;
    }
    WireWriter writer = new WireWriter().writeLong(hashBeforePending);
    writer.writeInt(pendingCommands.size());
    pendingCommands.forEach(writer::writeLong);
    pendingCommands.clear();
    // The resulting hash stands in for the inputs.
    byte[] payload = writer.writeLong(hash).toByteArray();
    long index = replica.propose(payload);
    lastCommandIndex = index;
    InputChecker.Proposal proposal = checker.inputs.createProposal(index, payload);
    long proposedHash = hash;
    long epoch = replica.getHistoryEpoch();
    replica.afterCommit(
        createAction(
            () -> {
              checker.checkCommittedEntry(epoch, index, proposedHash);
              checker.inputs.onAcknowledged(proposal);
            }));
  }

  @Override
  public void onLeadershipLost() {
    require(isLeading && pendingCommands.isEmpty(), "onLeadershipLost before proposePending");
    isLeading = false;
  }

  @Override
  public long getFirstReferencedIndex() {
    return referencedIndex;
  }

  @Override
  public void resolveReferences(long index, byte[] payload) {
    if (index == referencedIndex) {
      WireReader reader = new WireReader(payload);
      hash = reader.readLong();
      for (int remaining = reader.readInt(); remaining > 0; remaining--) {
        hash = extendHash(hash, reader.readLong());
      }
      lastCommandIndex = index;
      checkLoadedState();
    }
  }

  @Override
  public void collectChanges(WriteBatch batch, long minReferencedIndex) {
    require(
        !hasRequestedFlush || minReferencedIndex == NO_REFERENCES,
        "a requested flush may refer to the log");
    hasRequestedFlush = false;
    boolean refersToLog = usesReferences.getAsBoolean() && lastCommandIndex >= minReferencedIndex;
    referencedIndex = refersToLog ? lastCommandIndex : NO_REFERENCES;
    collectChanges(batch);
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    require(isLoaded && !isFlushing, "collectChanges while loading or flushing");
    require(pendingCommands.isEmpty(), "collectChanges before proposePending");
    isFlushing = true;
    WireWriter head = new WireWriter().writeLong(commandCount).writeLong(referencedIndex);
    head.writeLong(referencedIndex == NO_REFERENCES ? hash : 0);
    batch.put(HEAD_KEY, head.writeInt(Arrays.hashCode(rows)).toByteArray());
    for (int rowIndex : dirtyRowIndexes) {
      byte[] value = new WireWriter().writeLong(rows[rowIndex]).toByteArray();
      batch.put(new byte[] {ROW_PREFIX, (byte) rowIndex}, Arrays.copyOf(value, ROW_PADDING_BYTES));
    }
    dirtyRowIndexes.clear();
  }

  @Override
  public boolean continueCollecting() {
    return !isFlushBlocked;
  }

  @Override
  public void onChangesStored() {
    require(isFlushing, "onChangesStored without collectChanges");
    isFlushing = false;
    storedFlushCount++;
  }

  @Override
  public void close() {
    require(!isLeading, "close before onLeadershipLost");
    isClosed = true;
  }

  private void load(List<KeyValue> storedRows) {
    require(!isLoaded, "loaded twice");
    int expectedChecksum = Arrays.hashCode(rows);
    for (KeyValue row : storedRows) {
      WireReader reader = new WireReader(row.value());
      if (row.key()[0] == ROW_PREFIX) {
        rows[row.key()[1]] = reader.readLong();
      } else {
        commandCount = reader.readLong();
        referencedIndex = reader.readLong();
        hash = reader.readLong();
        expectedChecksum = reader.readInt();
      }
    }
    require(Arrays.hashCode(rows) == expectedChecksum, "the store is not a consistent cut");
    if (referencedIndex == NO_REFERENCES) {
      checkLoadedState();
    }
    isLoaded = true;
  }

  private void checkLoadedState() {
    if (!mayBeInherited()) {
      checker.checkCommittedState(replica.getHistoryEpoch(), commandCount, hash);
    }
  }

  private static long extendHash(long hash, long command) {
    return hash * 0x9e3779b97f4a7c15L + command;
  }

  /**
   * Returns whether the state may be what a later epoch inherited after a loss, which can include a
   * crashed leader's last entries. Those are checked through the hashes of that epoch's entries.
   */
  private boolean mayBeInherited() {
    return !checker.isSameHistory(replica.getHistoryEpoch(), termEpoch.getAsLong());
  }

  private void execute(long command) {
    commandCount++;
    hash = extendHash(hash, command);
    int rowIndex = Math.floorMod(command, ROW_COUNT);
    rows[rowIndex] = hash;
    dirtyRowIndexes.add(rowIndex);
  }

  /** Returns an action that shows the present state to a client, after {@code check}. */
  private GatedAction createAction(Runnable check) {
    long observedCount = commandCount;
    long observedHash = hash;
    long epoch = replica.getHistoryEpoch();
    return new GatedAction() {
      @Override
      public void onCommitted() {
        require(isLeading, "onCommitted while not leading");
        check.run();
        checker.onAcknowledged(epoch, observedCount, observedHash);
      }

      @Override
      public void onOutcomeUnknown() {
        checker.onOutcomeUnknown();
      }
    };
  }

  private void require(boolean condition, String violation) {
    if (isClosed || !condition) {
      checker.fail(isClosed ? "a closed state machine was called" : violation);
    }
  }
}
