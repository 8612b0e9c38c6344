package dev.pawl.replication.quorum;

import java.util.List;
import java.util.Set;

/**
 * The voters that a group had when its last move ended, according to a source outside the group.
 *
 * @param version every later membership has at least this version
 */
public record SettledMembership(List<Integer> voters, long version) {
  /** That of a group that has never moved, which no membership predates. */
  public static final SettledMembership INITIAL = new SettledMembership(List.of(), 0);

  /** Returns whether {@code electorate} belongs to an earlier membership with other replicas. */
  public boolean supersedes(Electorate electorate) {
    return electorate.version() < version
        && !Set.copyOf(electorate.getReplicas()).equals(Set.copyOf(voters));
  }
}
