# Large states, edit deltas and compressed inputs

## Problem

We recorded the entries of `tenants` (40 tenants, 1,500 keys, 126,000 messages). A message took 1,881 bytes of the log: 731 of full states, 463 of XOR deltas and 573 of inputs. When a window slides or a number gains a digit,
all later bytes of a JSON state move, so its XOR is dense. A full state also ends a replay's way back.

## Edit deltas

| Option | Verdict |
|---|---|
| Compress full states | On paper: at the speed measured below, about 11 µs for 4 KB, more on each follower, and no undo |
| Zstandard with the old state as its dictionary | On paper: small, but no undo, and followers would run it |
| **Edits in order: a kept length, two lengths, and the XOR of the removed and added bytes** | Chosen. One delta serves both directions, and a follower only copies |

On the recorded checkpoints, the state's part fell from **931 to 113 bytes**, for 2.3 µs of search per checkpoint. That run tried deltas from 128 bytes, and took edits of up to 3/4; the engine uses 192 and 1/2.
The search was written before we saw these states, and was not tuned afterwards.

| State | Size | Before | Edits |
|---|---|---|---|
| Window of readings | 3,505 | 3,060 | 153 |
| Trips | 2,022 | 1,362 | 88 |
| Tires | 917 | 864 | 183 |
| Binary window | 1,130 | 1,138 | 209 |
| Orders, the worst | 1,178 | 923 | 436 |

A match must be longer than its change of shift, or the search would take a field's name in a distant element for the continuation. Its probes thin out in new bytes, so `rewrite` pays a copy, an XOR and a hash of every 16 bytes for a search that fails; that was not timed.
A state with edits is written by the next flush, where a full state was only [referred to](large-values.md). Edits do not merge within an entry.

## Compressed inputs

Recorded inputs, in groups of one entry. Each cell has the fraction that remains, and µs per message, on a shared CPU.

| Messages per entry | LZ4, native | LZ4, Java | Zstandard -1 | **Zstandard 1** |
|---|---|---|---|---|
| 2 | 0.68; 1.4 | 0.68; 3.2 | 0.64; 2.7 | 0.50; 5.1 |
| 4 | 0.55; 1.4 | 0.55; 3.3 | 0.49; 2.4 | 0.38; 3.8 |
| 16 | 0.42; 1.2 | 0.42; 2.8 | 0.33; 1.7 | 0.25; 2.1 |
| 64 | 0.35; 1.1 | 0.35; 2.6 | 0.26; 1.5 | 0.20; 1.6 |

Level 1 halves the inputs from two messages per entry on. Incompressible inputs are tried in one entry of 257; `fleet` and `zipf` were not timed for this change.

- Every replica measures each entry by tenant as it writes it, which would have meant decompressing it three times. So a compressed entry carries those sizes.
- A replay reads the whole history of a partition, so it decompresses only the entries that have its key.
- zstd-jni was in the release already, but needs a temporary directory that allows execution. A node without one could not have read its leader's history, so decompression uses aircompressor's Java code.
  That library's compressor has no context to reuse.

With both changes, `tenants --language rust` at 10,000/s on 6 partitions wrote 3,272 bytes per message, against 6,106 at cluster version 3. Those are single runs on an overloaded machine, and include padding and the store.

We overlooked that tests filled the history with one repeated character. Two failed, and two other classes no longer wrote what they claimed. They now send random text.

## Large writes

A guest that writes back 64 KiB with 32 changed bytes paid for an XOR, a scan and a clearing of all of it: 13% of a profile with 400 µs per message, or about 50 µs. `StagedBytes` now skips equal bytes with `Arrays.mismatch`,
which is 0.5% of a profile with 480 µs. The delta is the same, byte for byte, as replay requires. Nearly all the rest was turns and commits at 5,000 messages/s, which is the [intake tick's](../docs/architecture.md#threads) subject.

Alternating on 6 CPUs, that load took 185, 183 and 189 µs against 0.2.0's 414, 479 and 419. Most of that gain is the intake tick's, which raised the median latency from 2 to 10 ms.
On 2 CPUs at 3,000/s, before the JIT had finished, there was no clear gain: 399, 445 and 393 against 445, 394 and 430.

## Checks

`EditDeltaTest` redoes and undoes edits of random states, `StagedBytesTest` compares large writes with writes of single bytes, and `CompactEntriesTest` covers followers, replay, extracts and the cluster version.
The simulator's guest now stores a window that slides, and its monitor of durability decompresses entries. Of its first 40 seeds:

| Planted bug | Seeds that failed |
|---|---|
| An undo leaves one wrong byte | 9 and 30 |
| Edits mark no page dirty | 10, such as 2 and 9 |
| The compressed inputs differ in their last byte | 39 |

619 lines of the engine were added, and 37 deleted.
