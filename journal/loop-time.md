# Short pauses stopped partitions for good

## Problem

A node with `loop-count=4` was paused 40 times for 0.5 s, under load on one key. Afterwards the partitions on its other loops acknowledged nothing, and the status was healthy (`availability/07`).

A replication host counts **running time**: a gap between two readings counts as at most 1.5 heartbeats, so that a paused node does not suspect its peers. A busy loop has read its clock just before a pause, and an idle one
up to a heartbeat earlier, so the idle loop loses more at each pause. `IntakeRateLimit` is shared by the node, and took each loop's running time. Once a busy loop was 250 ms ahead, its every entry put the limit in the other loops' future.

## Options

| Option | Verdict |
|---|---|
| The limit reads the clock itself | Right, but `hasCapacity` runs for every message, and the next shared object could make the same mistake |
| A type for running time | About 100 uses in 25 files, all inside one package, none of which is wrong |
| A type for the process's time, `MonotonicTime`, that only a `Clock` can create | Chosen. `Storage` has no `long` time left in its interface, so running time does not compile there. One small object per reading of the clock |

The rate limit was the only object outside a host that took running time.

## Why the simulator missed it

1. It demanded progress only after the workload had stopped. The lagging loop then catches up with the limit within its drift.
2. It had at most 4 partitions on 3 to 6 nodes and 2 partition loops, and leaders are spread. So a node rarely led on two loops.
3. Its pauses stopped all loops together, with heartbeats of 30 to 80 ms, and each restart reset the drift.

My first attempt added a fault that pauses one loop, 4 loops, and a final phase with load on all partitions (`NO_STARVATION`). With the old behavior it found nothing in 200 seeds, because of 2 and 3.
With a pause of one loop at the start of that phase, and 8 partitions in a tenth of the seeds, 17 of seeds 1 to 100 failed, and none of 200 with the fix.

`pawl verify faults` and its tests now run with `loop-count=4`, as `cluster init` does. The tests had one core per node, and so one partition loop.

## A watchdog for the whole kind

Every earlier check looked at a cause: commits, the disk, the clock, stalls of the loop. `ProgressWatchdog` looks at the effect: messages time out in their queues for 10 s, and the partition applies none.
Timeouts for a tenant's rate or a deploy do not count, or a tenant could move leaders. The replica then hands over, shows in the status, and reports itself as not ready to lead for 30 s. Without that, the controller would return the leadership at once.
`StuckPartitionTest` uses a cause that nothing else detects: a leader whose compiler thread hangs.

The watchdog needs traffic, and a partition in which one stream advances hides another that is stuck.
