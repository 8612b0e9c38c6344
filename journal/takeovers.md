# The catalog casts a silent voter's vote

## Problem

A pause, a planned restart or a cut zone demotes a replica, which leaves two voters. If one of those then died, the partition needed `--accept-data-loss`, although the survivor held every committed entry ([known/13](bugs/known-13.md)).
The survivor may not continue with the demoted replica on its own, because the silent voter could later recover it from an old disk.

## Options

| Option | Result |
|---|---|
| Never demote | A reboot beside a dead node would always wait, however long ago the node died |
| Only demote later | Covers short pauses, but not a zone that is cut off for a minute. Chosen for the voters of a catalog with fewer than five, which has no arbiter: 30 s |
| **The catalog votes, and stores the term of its vote** | Chosen. A recovering replica of two voters reads that term first |

The 30 s lengthen the window in which a reboot beside a dead node waits, from 2 s. Both choices were compared only by which cases of `DoubleFaultTest` resume, and not under a distribution of real faults.

## What differs from the first design

- The candidate asks before it raises its term, so a catalog without a leader causes no elections. It uses the vote only if its log is unchanged. The request is part of the node's report, and the vote arrives with the node's copy of the catalog.
- The catalog votes only among the three replicas of the last settled move, and the stored term travels with their ids. Otherwise an election cannot know whom to ask.
- After an accepted loss of the catalog, a group of two voters needs all three replicas, or an override.
- A cluster that has never had a fourth node has no takeovers: its catalog would lack a majority in the same cases.

A model with these rules held exhaustively: 1.8 million states without restarts, and 53.9 million with three terms and one restart. It fails if the vote is used after the log has changed, or is granted for any log.

## Bugs that the new invariant found

- A leader proposed a joint membership for up to a second after a voter's death, and could then never commit. It now needs fresh answers from a quorum first.
- A stopping leader that began to serve after it had sent `TimeoutNow` traded the leadership with its successor for about 60 terms.

One of 2,000 seeds of the replication simulation (1196, with lost majorities) found an older one. A node that held entries at an override, and then deleted its replica, kept the election from ending, and no blocker was reported until the override expired.
The first guess was the new rule on epochs, which was wrong. The candidate now reports the flagged voters again, and a repeated override ends the wait.

## Cost and limits

One catalog row per partition that has had a takeover. The change adds about 700 lines of product code, and deletes 70. The waits of a stopping voter stay, since the catalog has no arbiter.
[Replication](../docs/replication.md#what-still-needs-an-operator) lists the cases that still wait. The time to a takeover was not measured at 400,000 messages/s.

## Tests

On six real processes on a loaded machine, no key was wrong:

| A node dies during | Longest stall | Acknowledged messages |
|---|---|---|
| Another's pause | 1.6 s | 71,052 |
| Another's planned restart | 1.5 s | 69,887 |
| The isolation of a zone | 1.7 s | 87,714 |

Each of these planted bugs fails `TakeoverTest` or `DemotionTest`:

- A recovering replica does not read the catalog, or not under a joint membership. The second passed at first, since the test let the joining node supply a vote.
- An election ignores the stored term, or accepts two flagged replicas; a lost vote is ignored.
- The catalog votes for any log; the candidate asks while recovering or joint, or uses the vote after its log has changed.
- A joint membership is proposed without a fresh quorum.

After its other faults, the simulator lets one node die beside passing faults of one or two others. `MAJORITY_COMMITS` requires each group to commit within 5 s, except in the listed cases.
With takeovers disabled, independent faults violated it in none of 120 seeds. Half of the probes now time the death after a demotion, and seed 23 of the first 60 then did. With the later demotion disabled, 6 of 120 seeds did, first 56, 79 and 85, before that change.
The planted bugs above need the scripted tests: 150 random seeds of the replication simulation caught neither the missing read nor the ignored term, nor a marker that suffices alone.
