package dev.pawl.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An exhaustive model of the rule that an acknowledged input survives the loss of any one disk.
 *
 * <p>It has three voters, one leader at a time, and one lost disk. A leader may send an entry
 * before it has synced it, and loses its unsynced entries at an election. A follower syncs as it
 * appends. Every committed entry counts as acknowledged, since a resend of it is.
 */
final class InputCopiesModel {
  private static final int NODE_COUNT = 3;
  private static final int MAX_TERM = 3;
  private static final int MAX_ENTRY_COUNT = 3;
  private static final int NO_NODE = -1;

  /** What one disk holds of an entry's inputs. Any two fragments restore them. */
  enum Inputs {
    ALL,
    FRAGMENT,
    NONE
  }

  /**
   * The design to check.
   *
   * @param reducedInputs what a disk may store instead of all inputs
   * @param reducesUncommitted whether it may do so before the commit. A commit then waits for
   *     copies of its inputs, unless they are on no disk
   */
  record Rules(Inputs reducedInputs, boolean reducesUncommitted, boolean snapshotKeepsHistory) {}

  /** {@code counterexample} is a shortest one, or empty if the rule holds. */
  record Result(int stateCount, List<String> counterexample) {}

  private record Entry(int term, Inputs inputs) {}

  private final Rules rules;
  private final Set<List<Object>> visitedKeys = new HashSet<>();
  private final ArrayDeque<State> frontier = new ArrayDeque<>();

  InputCopiesModel(Rules rules) {
    this.rules = rules;
  }

  Result checkAllStates() {
    frontier.add(new State());
    while (!frontier.isEmpty()) {
      State state = frontier.remove();
      if (!IntStream.range(0, state.acknowledgedCount).allMatch(state::hasEnoughCopies)) {
        return new Result(visitedKeys.size(), state.steps);
      }
      addLeaderSteps(state);
      for (int node = 0; node < NODE_COUNT; node++) {
        addFollowerSteps(state, node);
        addCopySteps(state, node);
        addElection(state, node);
      }
    }
    return new Result(visitedKeys.size(), List.of());
  }

  private void addLeaderSteps(State state) {
    if (state.leaderLog.size() < MAX_ENTRY_COUNT) {
      addStep(state, "propose", next -> next.leaderLog.add(new Entry(next.term, Inputs.ALL)));
    }
    addAppendSteps(state, state.leader);
    for (int count = state.commitCount + 1; count <= state.leaderLog.size(); count++) {
      if (mayCommit(state, count)) {
        int newCount = count;
        addStep(state, "commit " + count, next -> next.commit(newCount));
      }
    }
  }

  private boolean mayCommit(State state, int count) {
    long holderCount =
        state.getNormalNodes().filter(it -> state.getMatchCount(it) >= count).count();
    return state.leaderLog.get(count - 1).term() == state.term
        && holderCount >= 2
        && (!rules.reducesUncommitted()
            || IntStream.range(0, count)
                .allMatch(index -> state.hasEnoughCopies(index) || !state.canCopy(index)));
  }

  private void addFollowerSteps(State state, int node) {
    if (node == state.leader) {
      return;
    }
    addAppendSteps(state, node);
    if (state.getMatchCount(node) < state.commitCount) {
      addStep(
          state,
          "snapshot to " + node,
          next -> next.installSnapshot(node, rules.snapshotKeepsHistory()));
    }
    if (!state.hasLostDisk) {
      addStep(state, "lose disk " + node, next -> next.loseDisk(node));
    } else if (node == state.recoveringNode
        && state.getMatchCount(node) == state.leaderLog.size()) {
      addStep(state, "recover " + node, next -> next.recoveringNode = NO_NODE);
    }
  }

  private void addAppendSteps(State state, int node) {
    int index = state.getMatchCount(node);
    if (index == state.leaderLog.size()) {
      return;
    }
    Entry entry = state.leaderLog.get(index);
    addStep(state, "append on " + node, next -> next.append(node, entry));
    boolean mayReduce = node != state.leader || rules.reducedInputs() == Inputs.FRAGMENT;
    if (mayReduce && (rules.reducesUncommitted() || index < state.commitCount)) {
      Entry reduced =
          new Entry(entry.term(), state.canCopy(index) ? rules.reducedInputs() : Inputs.NONE);
      addStep(state, "append reduced on " + node, next -> next.append(node, reduced));
    }
  }

  /** The fallback for a lagging follower, and a new leader's copying of its tail. */
  private void addCopySteps(State state, int node) {
    if (!rules.reducesUncommitted()) {
      return;
    }
    for (int index : IntStream.range(0, state.getMatchCount(node)).toArray()) {
      if (state.canCopy(index)) {
        Entry whole = new Entry(state.leaderLog.get(index).term(), Inputs.ALL);
        addStep(state, "copy to " + node, next -> next.disks.get(node).set(index, whole));
      }
    }
  }

  private void addElection(State state, int node) {
    long voteCount =
        state.getNormalNodes().filter(it -> state.getLogRank(it) <= state.getLogRank(node)).count();
    if (state.term < MAX_TERM && node != state.recoveringNode && voteCount >= 2) {
      addStep(state, "elect " + node, next -> next.elect(node));
    }
  }

  private void addStep(State state, String description, Consumer<State> change) {
    State next = new State(state);
    change.accept(next);
    next.steps.add(description);
    if (visitedKeys.add(next.createKey())) {
      frontier.add(next);
    }
  }

  private static final class State {
    final List<String> steps = new ArrayList<>();
    final List<List<Entry>> disks = new ArrayList<>();
    List<Entry> leaderLog = new ArrayList<>();
    int leader;
    int term = 1;
    int commitCount;
    int acknowledgedCount;
    int recoveringNode = NO_NODE;
    boolean hasLostDisk;

    State() {
      IntStream.range(0, NODE_COUNT).forEach(_ -> disks.add(new ArrayList<>()));
    }

    State(State other) {
      steps.addAll(other.steps);
      other.disks.forEach(disk -> disks.add(new ArrayList<>(disk)));
      leaderLog.addAll(other.leaderLog);
      leader = other.leader;
      term = other.term;
      commitCount = other.commitCount;
      acknowledgedCount = other.acknowledgedCount;
      recoveringNode = other.recoveringNode;
      hasLostDisk = other.hasLostDisk;
    }

    List<Object> createKey() {
      return List.of(
          disks,
          leaderLog,
          leader,
          term,
          commitCount,
          acknowledgedCount,
          recoveringNode,
          hasLostDisk);
    }

    IntStream getNormalNodes() {
      return IntStream.range(0, NODE_COUNT).filter(node -> node != recoveringNode);
    }

    int getMatchCount(int node) {
      List<Entry> disk = disks.get(node);
      int count = Math.min(disk.size(), leaderLog.size());
      while (count > 0 && disk.get(count - 1).term() != leaderLog.get(count - 1).term()) {
        count--;
      }
      return count;
    }

    /** Orders logs as an election does. */
    int getLogRank(int node) {
      List<Entry> disk = disks.get(node);
      return disk.isEmpty() ? 0 : disk.getLast().term() * (MAX_ENTRY_COUNT + 1) + disk.size();
    }

    boolean hasEnoughCopies(int index) {
      return hasLostDisk
          ? isReadableWithout(index, NO_NODE)
          : IntStream.range(0, NODE_COUNT).allMatch(node -> isReadableWithout(index, node));
    }

    boolean canCopy(int index) {
      return leaderLog.get(index).inputs() == Inputs.ALL || isReadableWithout(index, NO_NODE);
    }

    private boolean isReadableWithout(int index, int excludedNode) {
      List<Inputs> copies =
          IntStream.range(0, NODE_COUNT)
              .filter(node -> node != excludedNode && index < getMatchCount(node))
              .mapToObj(node -> disks.get(node).get(index).inputs())
              .filter(inputs -> inputs != Inputs.NONE)
              .toList();
      return copies.contains(Inputs.ALL) || copies.size() >= 2;
    }

    void append(int node, Entry entry) {
      List<Entry> disk = disks.get(node);
      disk.subList(getMatchCount(node), disk.size()).clear();
      disk.add(entry);
    }

    void commit(int count) {
      commitCount = count;
      acknowledgedCount = Math.max(acknowledgedCount, count);
    }

    void installSnapshot(int node, boolean keepsHistory) {
      if (!keepsHistory) {
        disks.get(node).clear();
      }
      for (Entry entry : leaderLog.subList(getMatchCount(node), commitCount)) {
        append(node, new Entry(entry.term(), Inputs.NONE));
      }
    }

    void loseDisk(int node) {
      disks.get(node).clear();
      recoveringNode = node;
      hasLostDisk = true;
    }

    void elect(int node) {
      leader = node;
      leaderLog = new ArrayList<>(disks.get(node));
      term++;
      commitCount = 0;
    }
  }
}
