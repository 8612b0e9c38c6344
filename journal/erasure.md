# Erasure

## Problem

After `instance delete`, a key's outputs and dead letters were still served, and its text stayed on all three disks. The goal is no trace in any interface at once, and in any file after `history-hours` plus 10 minutes.

## Outputs, dead letters and outboxes

None of them is indexed by key. The options were compared on paper.

| Option | Verdict |
|---|---|
| An index by key | One more row for every output, for a rare operation |
| A key per message key that encrypts its data, and is deleted | Encryption on the hot path, and that key needs the same removal from files |
| A permanent tombstone that filters reads | Hides the data, but keeps it, and the key too |
| The client pages through a scan | A client that dies leaves half an erasure |
| **A pending erasure that filters reads until the leader has scanned** | Chosen. It is atomic, any leader finishes it, and many erasures share a scan |

An outbox message is overwritten with zeros and not removed, because a queue's indexes are consecutive and its size is charged by length.

## Files

The WAL is never rewritten: the key's entries expire like all others. That was not enough. Reading the code, we found seven ways in which data outlived `history-hours`, some of them for ever.

| Where it stayed | Rule | Minutes of the 10 |
|---|---|---|
| The active segment of an idle node | Seal a segment 3 minutes after its first record | 3 |
| The same segment, whose time each restart renewed | Keep its modification time | |
| Segments that a stalled group pins | Copy that group's entries forward | 2 |
| Spare, prepared and half-filled segments, and the last 1/64 of a full one | Delete, truncate or zero them | 2 |
| Entries that a returning node writes with new times | Backdate its segments | |
| Runs below a third of garbage | One merge of all runs, recorded in the manifest | In parallel |
| The tail of a recycled run file, which may now be another group's | Truncate it after 2 minutes | In parallel |

Only the backdating and the merge depend on knowing of an erasure. The other rules always apply, because a node from which a partition has moved never hears of one. For the same reason `damaged-N/` now expires after an accepted loss.

Truncating every recycled run at once would be simpler, but that goes through the file system's journal, which is what recycling avoids. Merging at once would let one tenant rewrite a shared partition continuously.

## Results

`bin/test-erasure` has three real nodes, `history-hours=0`, 400,000 keys, and one node down during the erasure. Before it, 3 segments and 59 runs had the data. After 198 s no file had.

We removed six of the rules in turn. `PurgeTest` caught four. It missed the spare files and the segment's last 1/64, because its load was so light that every segment was sealed early and truncated. It now catches all six.

## What went wrong

- A refused `instance reset` stored its error, with the key's text, among the partition's last 1,024 results. Such errors no longer name the key.
- A model-run review found that delivery skipped a message for an erasure that had not committed. If that leader was deposed, the key stayed, but its message counted as a duplicate. The simulator's erasures always succeed in the end, so it could not see this.
- The backdating is not part of the manifest. A power loss between a late flush and the next half second, or a volume with no room for a segment, can leave that node with a deadline that counts from its catch-up.
