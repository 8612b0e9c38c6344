# Demoting silent voters

## The problem

A restarted replica may have an old disk, so it must hear from every voter. On six machines, one node was destroyed and another restarted 10 s later: 59 of 240 partitions
stopped until an operator acted. At 60 machines, such overlaps are routine.

With N voters, commits on W and r lost disks, a restart must hear from R voters, where W + R - N > r. For 3, 2 and 1, R is 3.

## Options

| Option | Verdict |
|---|---|
| Trust a disk that shut down cleanly, or has a boot counter | An old copy has both. No weaker safety was acceptable |
| Ask the catalog for the replica's last position | It would have to record every commit |
| Five replicas | R is then 4 for one lost disk, at two thirds more disk and network for every message |
| Replace the dead replica sooner | Copies the whole partition after every short pause, and cannot help three nodes |
| **Change N: demote the silent voter** | Two entries, and no copy. Chosen |

With two voters, W is 2, so R is 2: the restarted replica and the other one.

## What the first design missed

- **Both voters may be from an earlier demotion.** A and B were the voters once; later A and C were, and committed more. If A returns with its old disk beside a lagging B, that is one lost
  disk, and they would elect. A model checker found this. So two recovering voters also need the demoted replica's vote.
- **Demotion during a move.** The same pair of old disks would not know the new voter. So until the move has settled, only a voter that leaves may be demoted.
- **A plain `proceed-without` undid a demotion.** When one of two voters died and the demoted replica had returned, the first version let the plain command make A and C the voters, since no
  entry is lost by that. But if B was only cut off, it is still a normal voter of {A, B}. Once A lost its disk, B would elect itself with A's vote, and drop all that A and C had committed. A and B
  cannot tell that from an ordinary restart beside a dead C, so no rule can prevent it. In 0.1.0, the plain command was safe with a node that was merely unreachable. We first added a warning to the
  status; now the step needs `--accept-data-loss`, whose contract already is that the node has stopped.
- **Stopping the whole cluster** demoted whichever node got SIGTERM first, which made a later start without one machine need that option too. A stopping voter is now demoted after half a second, and
  not at all if its leader is stopping by then. Its handovers do not wait.
- **An emptied demoted node was never invited back** while the catalog had no leader, since only voters were. Two restarted voters then waited for its vote for ever (seed 536, the one real failure in 850 whole-cluster seeds).
- **A majority of the remaining voters is not enough.** The first version demoted once they could commit. In 4 of 10,000 seeds, six voters became five while one was still flagged, two more lost their disks, and the group waited, as six would not have.
  Now all remaining voters must be normal, unless the demoted one is leaving anyway.

## What it costs

From the demotion until the promotion, the loss of either remaining voter stops the group. Before, a replica that had only been cut off counted again as soon as it had caught up. So the added exposure
is the time from the end of the outage to the promotion. In simulated time, with 100 commands/s and default timeouts:

| Outage | Demoted after | Promoted after its end | Longest commit, at a resolution of 5 ms |
|---|---|---|---|
| 1.5 s | Never | | 5 ms |
| 2.5 s | 2,005 ms | 100 ms | 5 ms |
| 5 s, 20 s | 2,005 ms | 195 ms | 5 ms |

The wait is for the next heartbeat. A replica that must catch up on much data is exposed for that long, as it was before.

The larger price is a second, permanent failure during the outage. If C is cut off, B dies and C returns, 0.1.0 continued by itself; now the operator must accept B's loss. We judged a restart beside a dead node to be far more common.

## Rolling restarts

On six 4-core VMs with TLS, `pawl bench` ran `fleet` while each node in turn got SIGTERM and was started again at once. One run each; both verified, with no client error. **Both miss the goal of 250 ms.**

| Rate | Longest stall of each 10 s window before the first stop | During the restarts | SIGTERM to exit | Exit to ready |
|---|---|---|---|---|
| 400,000/s, a node every 30 s | 164 to 362 ms | 534 to 3,385 ms | 0.8 to 1.3 s | 4 to 27 s |
| 200,000/s, a node every 24 s | 182 and 184 ms | 130 to 648 ms, and 14.6 s once | 0.7 to 1.0 s | 10 to 38 s |

Steal time was up to 13% in the first run, and up to 38% in the second. In the first, the time was spent in the queue of the slowest node, whose p99 reached 1.4 s. In the second, we sampled each node every second. The restarted node we looked at had no idle
CPU for over 18 s, and at two of three stops the longest queue was on the node that had restarted last. So the likely cause is that a new JVM replays, catches up and then leads with uncompiled code. [Later runs](rolling-restart.md) traced that.

The 14.6 s were the script's doing: it stopped node 4 while node 3 was still demoted, and groups with two voters let it exit at once. An orchestrator may do the same, so a stopping voter now waits up to 15 s for a running replica's promotion.

## Planted bugs

Each was run against `DemotionTest` and seeds 0 to 299 of the replication simulator.

| Bug | Scripted tests that fail | Seeds that fail |
|---|---|---|
| One of two voters elects itself | 4 | 24 |
| Five voters restart with four | 1 | 7 |
| Demotion down to one voter | 1 | 2 |
| Two recovering voters elect without the demoted replica | 3 | 0 |
| The demoted replica counts toward commits | 2 | 0 |
| Five or six voters shrink below four | 1 | 0 |
| Demotion without joint consensus | 1 | 0 |
| A poll omits the outgoing voter | 1 | 0 |
| Demotion before a move has settled | 1 | 0 |
| A demotion is superseded by its own assignment | 1 | 0 |
| A plain override replaces a voter | 1 | 0 |
| No promotion, except as a move | 2 | 0 |

Random faults find few of these, because most need three or four steps in one order within 2 s. Three bugs passed every test at first, and got a script for that reason. The one for the outgoing voter
pauses a leader 100 ms before it would demote its successor.
