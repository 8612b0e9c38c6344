# Forwarding

## Problem

A module could not reach another key, so a count per depot needed an outside relay. A careful one counted 195 for 177 after a crash.

## Decisions

The options were compared on paper, after the rules for order and for full outboxes had been model-checked.

**A queue per stream, destination stream and destination partition.** With one queue per destination partition, a stream that waits would hold up the others. The destination's marks and waiting work are per stream already.

**Not a `StoredQueue`.** That removes entries by value, so a follower would have to load what it deletes. An outbox queue has consecutive indexes, and a trim record states a count and a size. A message that is delivered between
two flushes, as nearly all are, never reaches the store.

**A sequence is a position of the partition.** Positions already skip values at each term and jump at each history epoch, so no second counter needs those rules.

**Answers name their messages,** instead of a frame's ordinals. The sender then keeps no table of frames, and a late answer still counts. With ordinals and a timeout of 1 s, a destination that always takes longer would never have been acknowledged.

**Refusals are traps of `send`.** The design had a message in a cycle become a dead letter. Trapping in `send` needs no new kind of dead letter, lets a message that forwards nothing through, and makes a resubmission atomic.
It serves the hop limit and a missing stream too. The cost is that these outcomes are no function of the inputs, so a replay takes routes and refusals from the checkpoint (`RecordedRouter`).

**An outbox is full at two shares, and clients stop at one.** With one share for both, overload alone would fill a stream that forwards to itself, and that is a cycle: ordinary backpressure would have produced dead letters.

## Measurements

`pawl bench pipeline --duration 30s` on one idle 32-core machine with three nodes: 400,000 inputs/s, each forwarded once, 3,000 tenants and 2 million vehicles. Every depot's count was right in each run.

| Run | Second stage p50, ms | p99, ms | Servers' CPU per input, µs |
|---|---|---|---|
| 1 | 48 | 86 | 25.5 |
| 2 | 49 | 86 | 28.1 |
| 3 | 48 | 80 | 25.4 |

The target was a p99 of 250 ms with `fleet` as the first stage. These guests only count, and their states have 64 bytes, so `--workload pipeline` has replaced that command. At commit b817df18, one run of 40 s with
`--all-partitions` had a second-stage p99 of 88 ms and an acknowledgement p99 of 34 ms, at 31.4 µs and 1,340 disk bytes per input. Every vehicle and depot matched the model. That is about 2.5 times the CPU of `fleet` alone; it was not profiled.

## Planted bugs

Each row is one changed line, and `pawl verify simulate --pipeline --seed 1 --seeds 30`. A lost message shows as `PROGRESS`, since the run waits for its result.

| Bug | Failing seeds of 30 | Invariant |
|---|---|---|
| Send before the commit | 2 | `P6_FORWARDED_ONCE` |
| Acknowledge before the commit | 3 | `PROGRESS` |
| No check of order | 16 | `PROGRESS` |
| No check for duplicates | 21 | `P6_FORWARDED_ONCE` |
| The previous message must equal the mark | 30 | `PROGRESS` |
| One share for all of a tenant's outboxes | 27 | `PROGRESS` |
| No detection of cycles | 14 | `PROGRESS` |
| Only an outbox that waits directly for itself is a cycle | 3 | `PROGRESS` |
| Every wait is a cycle | 13 | `P6_FORWARDED_ONCE` |
| Forwarded messages never wait | 11 | `OUTBOXES_ARE_BOUNDED` |
| No hop limit | 13 | `P6_FORWARDED_ONCE` |
| Sequences: a high-water mark | 30 | `PROGRESS` |
| Sequences: no check of the predecessor | 30 | `SEQUENCES_APPLY_ONCE` |
| Sequences: a changed row is not flushed | 27 | `SEQUENCES_APPLY_ONCE`, `REPLICAS_AGREE`, `PROGRESS` |
| Sequences: a merged range counts as exact | 0 | Few keys reach 65 ranges in a run. `SequenceRangesTest` checks it |

## What went wrong

- The first pipeline workload passed with no detection of cycles at all. Its messages shrank at each hop, so no outbox ever passed the point at which clients stop. They are now padded from the second hop on.
- A model-run review found three missing bounds. Marks outlived their sending stream and had no limit, so one tenant could fill every heap. Outboxes had a limit per stream and none per tenant. Bytes in flight were bounded per pair of
  partitions, whose sum could overflow a peer's connection after a failover. The design's rule that these marks count toward no quota is therefore given up.
- A new stream is not in force on every node when its deploy returns, so a `send` to it could trap. Such a message is now discarded and run again, for up to 0.5 s after its arrival. A node that lags longer,
  or a timer, still produces a dead letter, which can be resubmitted.
- No simulated run combines forwarding with an accepted loss of data; one unit test checks that rule.
