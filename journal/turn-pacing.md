# Spacing a loop's turns

The [intake tick](intake-tick.md) has replaced the spacing of turns. The keep-alives below remain.

## Problem

A turn costs the same whatever it carries: a WAL commit, a frame to each peer, replies, and a thread wake-up for each. In a VM that is about 150 µs in all.
On `zipf` at 800,000 messages/s, these costs were 4.1 µs of 9.9 per message. Fewer turns save CPU, but a message waits for four of them: intake on the leader,
the append and its acknowledgement on a follower, and the commit on the leader. The goals pull both ways: p50 under 2 ms at 1,000 messages/s, p99 under 10 ms at
400,000, and the least CPU at the maximum rate, with p99 under 50 ms.

## Options

| Rule | Outcome |
|---|---|
| No spacing | See [measurements](measurements.md) |
| 2 ms after a turn with four tasks or 0.5 ms of work | The rule at the baseline. Half of the turns under load fell below both thresholds and were not spaced |
| 1 to 5 ms, linear in the loop's utilization, with the same thresholds | The same leak |
| Up to 5 ms, with the square of the utilization, and no thresholds | `zipf` on tmpfs: p50 18 ms, p99 50 ms and 5.5 µs at 2 million/s; p99 76 ms and 4.7 µs at 3 million/s |
| **Up to 3 ms, likewise,** with the two changes below | p50 11 ms, p99 48 ms and 6.0 µs at 2 million/s; p99 44 ms and 5.1 µs at 3 million/s |

The last two rows are single runs of 7 to 8 s. The square keeps a nearly idle loop immediate, with no threshold to tune. It also settles by itself: wider spacing
lowers the utilization, which narrows the spacing.

- A turn sends its frames and starts its fsync before followers apply entries, since no acknowledgement waits for that.
- A loop whose task budget ran out is not spaced. Before, the loop of `zipf`'s busiest key slept for a fifth of the time while it had a backlog.

Loops could own their sockets, which would remove two wake-ups per frame. At the maximum rate the estimate was 0.8 µs, for a connection per loop and peer. Not built.

## A steeper curve

With the disk [out of the way](disk-bandwidth.md), the square was wrong at both ends: `fleet` at 400,000/s had a p99 of 8 to 12 ms against a goal of 10, and at 1.5 million/s it had 18 ms
against a limit of 50, at 8.0 µs. One run at 400,000/s changed the rule every 10 s:

| Rule | Server cores | p99, ms |
|---|---|---|
| 3 ms at a utilization of 1/3, square | 7.9, 7.4 | 115, 32 (7.7 to 12 in the run before) |
| **5 ms at 0.4, fourth power** | 9.1, 8.6 | 9.0, 6.5 |
| 5 ms at 0.45, fourth power | 9.0, 9.0 | 9.2, 6.4 |
| No spacing | 8.3 | 7.8 |

The two high values in the first row were not traced, and are more than spacing can cause. At this rate the client's batching delay already spaces the turns, so the steeper curve
costs about 1.2 cores of an otherwise idle machine, for about 1.5 ms. We expected it to save CPU at high rates, but [alternating runs](measurements-2.md) show no difference there.

## An idle node

Each loop sent its heartbeats on a schedule of its own, so a node woke 500 times a second, and used 6% of a core on a loaded machine. Heartbeats now fall on
multiples of their interval, and the loops' frames share system calls: the network threads wake 75 times a second instead of 260.

After some load, a node then used 2.7% of a core on the loaded machine. On an idle machine, 25 s after their start and with no load before, three nodes used 5.6 to 6.4%
each, probably because their code was still interpreted. The goal of 2% is not shown.

### Keep-alives

By thread, 25 to 35 s after the start, a node used 5.3 to 6.2%: the loops 2.3% in 220 wake-ups a second, the JIT compilers 1.5 to 2.0%, the network threads 0.9%, and the first
flush of each partition 0.5%. The guess of interpreted code was only a part. Each heartbeat ran every group's turn on both sides, and woke a loop for its own timer, each
peer's heartbeat and each peer's response. The node's report woke it another three times every 500 ms.

| Option | Outcome |
|---|---|
| Idle groups send nothing, and one heartbeat per node pair stands for them | Needs a protocol for entering and leaving that state, which survives lost frames and removed replicas. Not built |
| A heartbeat every 400 ms when idle | A pause of 600 ms would cause an election. Not built |
| **An idle group sends a keep-alive of a few bytes, which neither side processes in a turn.** A frame of those waits for the loop's own heartbeat | About 85 wake-ups of the loops a second |
| **The report is also made in that turn,** and waits for one sync instead of one per loop | About 60 |

A keep-alive keeps no state that could be lost. It carries the commit index, a follower that differs does not answer, and after 500 ms without an answer the leader sends appends
again. The election timeout counts from the frame's arrival, so failover takes as long as before. `RecoveryTest` found one bug: a deferred frame was handled after an operator's
override, and cancelled it.

Three idle 8-core VMs, each with an old and a new cluster side by side, so nine nodes of each. The figures are percent of a core, as the range and the median:

```sh
pawl cluster up --nodes 3 --data-dir idle --set core-count=10 --set memory-mib=3000    # 8 loops, as on 32 cores
sleep 130; top -b -d 40 -n 2 -p "$(find idle -name '*.pid' -exec cat {} + | paste -sd,)" | tail -3
```

| Seconds after the start | Old | New |
|---|---|---|
| 30 to 50 | 4.3 to 5.6; 4.5 | 3.3 to 5.4; 4.5 |
| 50 to 90 | 2.9 to 4.7; 3.6 | 2.5 to 3.8; 3.1 |
| 90 to 130 | 2.0 to 3.5; 2.9 | 1.6 to 2.4; 2.1 |
| 130 to 170 | 2.2 to 2.9; 2.5 | 1.6 to 2.8; **1.8** |

These are sums of `/proc/PID/task/*/schedstat`, which `top` reports more coarsely. **The goal of 2% is met only by the median, and only after two minutes.** In the last row,
the JIT compilers still use 0.3 to 1.1%, and everything else 1.2 to 1.7%, against 1.8 to 2.3% before. The first minute did not improve: code that runs less often is interpreted
for longer, and compiled later. Higher compilation thresholds would hide that, but delay the warm-up under load, and were not tried.
