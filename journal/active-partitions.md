# A turn visits only active partitions

## Problem

`Engine.endTurn` and `getNextDeadlineNanos` called the hooks of every partition in every turn. With 63 partitions, polling took about a quarter of the nodes' CPU samples, both at
10,000 messages/s and at 3,000 reads/s. `PartitionState.getTableBytes` alone took 9%.

## Options

| Option | Verdict |
|---|---|
| Each hook skips its work unless some time has passed | The calls and their cache misses remain, and grow with the partition count |
| Each feature reports when it has work | Every later feature can forget to |
| **Whatever enters a partition activates it** | Chosen: frames, the state machine's methods, every callback of `Replica` and the store (`ActivatingReplica`), a new entry or task, and deadlines |

All partitions are also polled every 90 ms, in a rotation that a busy loop spreads over its turns. An idle loop always had turns only at heartbeats, so features tolerate that. A missed activation therefore costs
time, and no entry stays unproposed, since opening one activates. A leader with tasks stays active, because other partitions free what it waits for.

## Wrong guesses

- A request left an empty queue, with a deadline 20 ms later. That would have kept every partition active under reads. `WaitingWork` now counts its tasks.
- Deadlines of timers come from the wall clock. `IntakeTest` failed when that stepped without the monotonic one, so a step now activates all.
- I expected a quarter of the CPU back. At 10,000/s nearly every leader has a message in each burst, and wake-ups dominate: see [light load](light-load.md).

## Results

Single runs, in server µs per operation. The loops' part is in parentheses.

| Load | Before | After |
|---|---|---|
| 200 messages/s, this change alone, 2 CPUs | 3,021 (1,700) | 2,191 (858) |
| 1,000 reads/s, the same, before tasks were counted | 1,010 (474) | 943 (348) |
| 10,000 messages/s, against 0.2.0, with the tick unchanged, 6 CPUs | 178 (80) | 163 (64) |

With 4,096 partitions on three nodes and 14 CPUs, 10,000 messages/s took 257, 262 and 315 µs each, at a p99 of 149, 342 and 708 ms, with every state verified. That includes other changes, and is still
three times the cost with 63. Release 0.2.0 gave no result within 75 s in three attempts; in four of six, its cluster failed to form. On 4 overloaded CPUs the new build gave none either, and its groups kept changing leaders.

It adds no latency to a message. A change of the quorum or of free space reaches an inactive partition up to 200 ms later. 532 lines added, with tests, and 42 deleted.
`ActivePartitionsTest` counts the calls that idle replicas get; it was not run against the old engine. The simulator found no violation in seeds 1 to 200 and 1,000 to 1,299.
