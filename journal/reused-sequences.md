# Reused sequences

## Problem

A device that restarted its counter had its new messages dropped, with a success (D7, [core2/11](bugs/core2-11.md)). So had a sequence that a named source skipped ([known/09](bugs/known-09.md)).
Both were known from expected failures. The options below were compared on paper, and only the chosen ones were built.

## Epochs

| Where a key's epochs live | Verdict |
|---|---|
| One row per key and epoch | Exact for any ids, but grows for ever: 2 million vehicles with five boots a day add about 180 GB a year. An erasure could not find the rows |
| One row; forget the least recently used epoch | A late retry of that epoch applies twice |
| One row; keep the retired ids as merged ranges | With random ids, the merged ranges soon cover most new ones |
| **One row with the highest 256 epochs, in at most 16 KiB; lower ones are refused** | Chosen. Exact for ids that rise. A device with random ids is refused more and more often after its 256th boot, and the error says to use rising ones |

No bounded row can tell an unbounded set of random ids from new ones.

**On the wire,** the header has no free field. A message with an epoch inverts its sequence, and puts its own and its predecessor's epoch before the payload. A node of 0.2.0 refuses it as a negative
sequence, which the client translates. Other messages are unchanged. An HTTP gateway of 0.2.0 still drops the field, like any other.

## Hashes

A row has 32-bit keyed hashes of the lowest 8 and the highest 32 sequences. The design had only those. But if a key was first seen at 500, and restarts at 0, then 0 to 7 replace the lowest hashes, and 500 to 667
pass as duplicates. So the first applied sequence keeps its hash too.

A mismatch is logged, and makes every repeat without a hash a refusal. The design ended that at any new sequence, but a restarted counter that falls into an old gap would then end it halfway. It now ends at a sequence above all others.

Only epoch 0 and the last used other epoch keep hashes. With 256 epochs they would take 55 KB.

**Erasure.** A hash lets anyone with the disk test a guess of a payload, so an erasure drops them. That leaves a retry and a restarted counter equal.

| After an erasure, a repeat is | Verdict |
|---|---|
| **A duplicate** | Chosen: 0.2.0 promises it, and a gateway that replays its spool relies on it. A reset device (core2/11) needs `sequence_epoch`, as for any repeat that meets no hash |
| Compared with hashes that stay | Right in both cases, but keeps a trace of erased payloads |
| Refused in epoch 0, until a higher sequence applies | Built first (8aa8e04a), and reverted. It catches a restarted counter, but refuses every true retry, and three checks had to be changed for it |

## Named sources

Within one open, every message names its predecessor, so only the step from a mark to an open's first message can skip anything. The partition stores those gaps (`SourceGaps`), and an open returns them.

- The client flags that first message, if the open's reply permits it. The alternative, a bit in each mark, needed a new format of the marks.
- Almost every open leaves a gap, since a partition sees only some sequences. Merging old gaps would refuse true repeats, so the oldest of 64 is forgotten instead.
- Gaps as extra marks would count against `source-count`, and refuse sources. They have their own 256 KiB per partition instead.
- Source groups record none: a Kafka source has a mark per stream, and would displace all others. They also lost the client's own memory of skipped sequences, as has any source below cluster version 4.
- A restore into another partition count moves a mark's gaps to its filter.

## Cost

| | Before | After |
|---|---|---|
| A sequenced message in the log, with its checkpoint | | 4 bytes more, and a varint for an epoch above 0. Other messages: none |
| The row of a key with 1 sequence, as `state-bytes` counts it | 34 | 47 |
| The same with 100 consecutive ones | 35 | 249 |
| Each earlier epoch with one range | | About 7 bytes, if the epoch is a small number |
| A message with an epoch, on the wire | | 16 bytes more |

`SequenceReuseTest` asserts the 4 and the 214 bytes. A flush writes the whole row of each key that had a message. CPU time was not measured.

The change added about 1,230 lines of product code and deleted 590, among them `SkippedSequences` and `DeferredSends`; see [conditional writes](conditional-writes.md).

## What went wrong

- Repeats with other bytes were commoner than expected. The HTTP benchmark stamped a redelivery with a new send time, a test overlapped a CSV with a JSON export, and four more repeated a sequence with any payload.
  All were changed. A gateway that adds a time of receipt gets `SOURCE_MISMATCH` for its retries, which the changelog says.
- A test expected `DUPLICATE` for sequence 4 of a source that had only ever sent 5. It now gets `SEQUENCE_EXPIRED`.

## How the tests were seen to fail

| Planted bug | Pipeline seeds 1 to 12 | First |
|---|---|---|
| No hash is compared, as in 0.2.0 | 11 fail, as do 11 of 15 cases of `SequenceReuseTest` | Seed 1, `SEQUENCES_APPLY_ONCE` |
| No gap is recorded, as in 0.2.0 | 11 fail | Seed 1, `SEQUENCES_APPLY_ONCE` |
| The epoch is ignored, as in 0.2.0 | 10 fail | Seed 2, `SEQUENCES_APPLY_ONCE` |

At that commit, an unrelated error in the check of rebuilds failed about a third of all seeds, so the counts are upper bounds. Without a planted bug and with that error avoided, 200 pipeline seeds and 80 backup seeds had no violation of these invariants.

On processes, a cluster of 0.2.0 was upgraded in part, taken back and upgraded, with both releases' commands sending sequences and named sources at each stage. Epochs were refused until cluster version 4, and applied once across two kills after it.
Of 83 variants of a CSV and a JSON file with epochs, none was misread.

A model-run test restored a source into 2, 3, 2 and 3 partitions, and a third of its messages applied twice. The two filters of the count 2 have one id, and the restore kept the higher, whose gap uncovered what the other had covered.
Before gaps, the higher always covered both. A restore now merges them (`SavedMarkTest`).

## Floors

Forgetting a gap made its sequences duplicates again ([suspects/07](bugs/suspects-07.md)). No bounded state can tell all skipped sequences from applied ones, so the answer for a forgotten range is now `SEQUENCE_EXPIRED`.

| Where the end of that range is kept | Verdict |
|---|---|
| In the mark | Its 32 bytes are full, and every ephemeral source would pay |
| In `SourceGaps` | That is one row, which would grow with the sources |
| Nowhere: a source without gaps refuses all repeats | Refuses the ordinary repeats after a crash |
| **In a second mark, which the leader logs as it would a filter** (`SourceFloors`) | Chosen. No new record or row, and backups carry it |

Two rules keep floors from refusing callers that follow the manual. An open that repeats the mark's own message has started early enough, so it records no gap: a program that always sends its whole input never gets a floor above its first sequence.
And one that resumes from a checkpoint never goes below an earlier open's start. `pawl send` and the Kafka source send nothing below their marks, so they record no gaps, which lets source groups record them.
A sequence that a caller omits within one open is still a duplicate later. Only a record of every sequence could show that.
