# Rolling restarts under load

## Problem

Six 4-core machines carry `fleet` at 400,000 messages/s ([setup](separate-machines-2.md)). A [first rolling restart](demotion.md#rolling-restarts) stalled keys for up to 3.4 s, against a goal of 250 ms.

We sampled each node's threads, stage times and events every second. A node gets SIGTERM as soon as the previous one answers `/readyz`, and is started again at once. A restarted node then does this:

| Seconds after its start | What it does |
|---|---|
| 0 to 3 | Starts the JVM, and opens its storage |
| 3 to 7 | Receives the entries that it missed, and is promoted |
| 4 to 13 | Loads 1.2 GB of instances and 3,000 modules, and replays its log, with no idle CPU and collections of 50 to 200 ms |
| 13 to 28 | Compiles the leader's code, which takes a core for 12 to 15 s. Until then a message costs about three times as much |

It counted as ready at its promotion. So the next node stopped, handed it ten partitions in one turn, and left it as one of two voters.

## Changes, in order

Each figure is one run of two clusters, A and B, and every run verified with no client error. **Steal time differed by more between runs than most changes did,** so only the stages and threads named below are evidence for a single change.

| Cumulative change | Restarts | Longest stall, ms | Worst p99 of a window, ms | Highest steal time |
|---|---|---|---|---|
| None | 3 | B: 803 | 202 | 32% |
| 1 to 4 | 3 | A: 659 | 140 | 45% |
| 5, without 6 | 3 | A: 788, at the first stop | 223 | 51% |
| 6, without 5 | 3 | A: 498 | 67 | 17% |
| 5 and 6 | 3 | B: 398; A: 1,545 | 60; 104 | 26%; 40% |
| 7 and 8, with a slow start of 1/N s | 6 | A: 516 | 158 | 43% |
| A slow start of 4/N s | 6 | A: 408; B: 433 | 110; 148 | 47%; 46% |

In the last two runs, the windows with no restart already had stalls of 125 to 242 ms.

1. **Only a warm replica is handed a leadership,** and a node is ready only once all are. Promotion does not wait for that, since it would lengthen the time in which one failure stops a group.
2. **Planned handovers are paced,** and go to no busy loop.
3. **Old entries are throttled** like snapshots, unless commits need them.
4. **A demoted replica catches up from memory, and without inputs.** A leader's WAL readers had taken 0.2 to 0.4 cores for 10 s.
5. **Followers cache those entries too.** One that became the leader during the outage had read the WAL with up to 0.7 cores.
6. **The C2 compiler, concurrent marking and the WAL's readers get a nice value of 10** where loops are pinned. The loops had waited for a CPU for as long as they ran. The first two such runs set it from outside, for the store's writers too; those are left out, since they start its readers.
7. **A loop refuses handovers while any of its replicas is cold,** and for a time after each election. The 1,545 ms came from a node that led three warm partitions while it replayed the others, with 48% steal time.
8. **The reads of stored queues are batched.** About 20 s after each start, the intake queue reached 260 to 520 ms. Our first guesses were snapshots and cold deltas. A count of the reads by caller showed 550 for each
   partition, one for each stream's outputs, at the first trim.

A later change has only a scripted test: a cold or lagging replica that wins an election hands over to a warm one. Delaying its campaign would not do, since it may have the newest log.

## What remains

The goal is missed. The longest queues are on the node that restarted last, while its compiler is busy and the next stop gives it more than its own share. Not tried: compiling the leader's code on synthetic messages before the node is ready,
which risks a permanent bad profile, and JDK 25's ahead-of-time cache, which needs a training run of each release.
