# Chunks, staged deltas and merged deltas

## Problem

A message looked its instance up three times and copied each touched block of state twice. Its leader decoded the records that it had just written, and each follower decoded them twice.
Prefetching worked within one frame, so a producer that sends to every partition gained little from it.

## Changes

- **A chunk of 64 messages spans frames** (`MessageChunk`). It runs when it is full, before a request or a catalog change, or at the end of the turn.
- **One hash and one search per instance.** The slot is passed to the applier, which checks it.
- **Records are decoded once** (`LogRecord`): by no leader, and by each follower into a chunk that it prefetches for and then applies.
- **Consecutive messages of a source share one mark.**
- **A write stores its XOR with the state** (`StagedBytes`), which is the delta already.

**Callbacks do not write in place,** although a prototype did. A flush, a read or an eviction during a [suspension](suspension.md) would have to undo and redo the writes, and the leader would no longer apply
records with its followers' code. Writing in place would save the leader's `Delta.applyRuns`, which had 3.5% of its samples on `zipf` and 2.1% on `fleet`. It was not built.

## Measurements

A throwaway program ran a leader and a follower of 7 partitions on one thread, with the benchmark's guests, 200,000 keys, 8 sources per tenant, the nodes' JIT options, and no disk, network or flush.
Each cell has three runs of 5 s, sorted, in ns per message. Sixteen such JVMs ran at once, and runs of one build differ by up to 55%.

| Traffic | Build | Leader | One follower | Bytes without inputs |
|---|---|---|---|---|
| `zipf`, 2 messages per frame | Before | 2,011, 2,070, 2,137 | 400, 429, 431 | 61 |
| | The changes above | 1,410, 1,443, 1,570 | 299, 335, 353 | 61 |
| | And suspension, with fuel settled every 20,000 | 1,027, 1,058, 1,599 | 210, 229, 359 | 61 |
| | And merged deltas | 1,162, 1,638, 1,711 | 171, 218, 249 | 38 |
| `zipf`, about 70 per frame | Before | 1,017, 1,061, 1,475 | 255, 260, 417 | 56 |
| | The changes above | 1,134, 1,149, 1,215 | 296, 310, 323 | 55 |
| | And suspension | 943, 1,207, 1,290 | 202, 294, 332 | 55 |
| | And merged deltas | 1,007, 1,142, 1,329 | 164, 165, 207 | 32 |
| `fleet` | Before | 2,252, 2,919, 2,931 | 356, 476, 493 | 63 |
| | The changes above | 2,086, 2,712, 2,995 | 318, 405, 428 | 63 |
| | And suspension | 2,119, 2,747, 2,954 | 313, 402, 441 | 63 |
| | And merged deltas | 2,139, 2,470, 2,989 | 311, 333, 421 | 60 |
| `rewrite` | Before | 5,503, 5,753, 7,441 | 644, 686, 943 | 1,066 |
| | The changes above | 6,008, 6,858, 7,125 | 731, 806, 842 | 1,065 |
| | And suspension | 5,505, 7,276, 7,542 | 661, 839, 846 | 1,070 |
| | And merged deltas | 5,028, 6,303, 8,159 | 591, 750, 919 | 1,070 |

**Small frames gain about 30% on the leader. For large frames these runs show no gain,** and the medians of `zipf` and `rewrite` are worse, within the noise. The five changes were not timed one by one.

In a profile of the leader, the sandbox has 30% on `zipf` and 53% on `fleet`, applying the checkpoint 13% and 10%, and prefetching 11% and 8%. The rest is flat. 18% of `fleet` ran from queues, without prefetching,
probably because its largest tenant exceeds a share of 500,000 fuel in a turn of 1,500 messages.

## Merged deltas

A message that changes the same bytes as its key's previous one in the entry, and does nothing else, is XORed into that checkpoint. Only its payload is added, to the inputs, and replay compares after the last message of the group.
On `zipf` that saves 42% of the checkpoint bytes and about 40% of a follower's time; on `fleet`, 5% of the bytes.

It was first reverted, because the simulator's guests drew a random value and emitted in every callback, so that no seed merged anything. It returned with `MergeProbe`, whose guest does neither.
With a planted bug that merges only the first module's delta, 15 of 24 seeds fail.
On a cluster at 1 million `zipf` messages/s, in seconds without a flush, the disk wrote 301 MB/s with it and 398 without. The merger takes about a tenth of the leader's time, so the CPU saved on followers is mostly
spent there: 7.0 µs a message against 6.7 in that one pair of runs.
