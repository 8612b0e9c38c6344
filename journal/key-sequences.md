# Sequences per key

## Problem

A gateway could not be both exact and fast. With one idempotency key per batch, an MQTT bridge applied 20,167 of 20,000 messages across five kills, because redelivery
changes the batches. With one per message it reached 4,000/s, and a retry after 12 minutes applied twice. Vehicles upload backlogs newest first, so a high-water mark would drop them.

## Decisions

The options were compared on paper.

**No source mark.** The first plan kept the marks for order, and made the sequence one more field. But a request that spans 3,000 streams would create a mark for nearly every message, and a
refused sequence would have to advance its mark without passing as a duplicate later. Instead a message names the last and the highest pending sequence of its own key, and applies only after both.
That needs no state besides the ranges, and one key's failure holds up no other. The last alone is not enough: in 6, 5, 7 with 5 a duplicate, 7 would overtake a refused 6.

**Which ranges to give up.** A key has 64.

| Option | Verdict |
|---|---|
| A floor, below which everything is refused | A backlog of timestamps that arrives newest first is refused after 64 messages |
| Merge the two closest ranges | With counters and a few lost messages, that can make the newest range undecidable, and with it every retry |
| Merge the two least recently changed | Needs a stamp per range, and closes the gap of a backlog that has not started yet |
| **The two closest of the lower half, except the latest** | Chosen. Recent messages stay decidable, and a large gap stays open |

**Rows in the instance cache.** A table of its own would take about 40 bytes per key instead of about 125, but would repeat loading, eviction, incremental flushes and prefetching. A row is
an instance whose module id is the negated stream id. Its key is a 128-bit hash: with 64 bits, a billion keys of one stream would have a chance of about 0.1% to share a row in one of 21 partitions, and a shared row
calls unapplied messages duplicates. The log has the hash too, because a follower may not have the catalog's hash key yet.

## Measurements

`pawl bench http --workload fleet --sequences --rate 400000 --duration 30s` on one idle 32-core machine with three nodes, 3,000 tenants and 2 million keys. All three runs were verified.

| Run | Acknowledged per second | Request p99, ms | Servers' CPU per message, µs |
|---|---|---|---|
| 1 | 400,300 | 64 | 32.7 |
| 2 | 400,333 | 54 | 25.0 |
| 3 | 402,200 | 2,855 | 35.0 |

In the third run the machine's CPUs waited 19 s for their host, against 1 and 3 s; whether that caused its latency is not known. No run is within the limit of 50 ms.

## What went wrong

- The first id for a stream's rows was its id with bit 30 set. A model-run review showed that module ids can reach that range after an override under a wrong clock.
- The first text promised that a rising sequence never overtakes. In 10, 20, 30, with 10 refused and 20 a duplicate, 30 does.
- Rows count toward `state-bytes`, and only the removal of their stream frees them. That follows from having no time limit.
