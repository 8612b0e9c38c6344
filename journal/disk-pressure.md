# Stalled groups, full volumes and latent damage

All of this was tested on the simulated disk. It has not run on a real full ext4 or XFS volume.

## A stalled group pinned the WAL

A group without a quorum cannot flush, and one 10-byte entry kept 60 MiB.

| Option | Verdict |
|---|---|
| Append the entries again | Unsafe. An append truncates the log, so a crash in between loses confirmed entries |
| Write all copies in one frame | Atomic, but the frame has no bound |
| Copies that take ordinals, then one record that switches to them | Chosen. Any change of the log abandons the attempt |

Copies widen the window by twice their size. Otherwise stalled groups that together exceed the log would copy each other forward without end.
In `RelocationTest`, 6 MB of writes leave a log with a 512 KiB budget under 1 MiB. A group that no loop has opened is not copied.

## A full volume stopped the cluster

| Cause | Change |
|---|---|
| Unflushed state could be many times the reserve | Groups report their dirty bytes, which count as used |
| Flushes took the last byte from the WAL | Large runs leave a quarter of the reserve |
| Two groups that waited for a merge held both write threads | A waiting write holds no thread |
| Garbage under a third of a group was never reclaimed, and a merge that did not fit blocked smaller ones | A second merge policy for nearly full volumes |
| XFS refuses even an empty file | That is a wait for space |

Not built: a leader should refuse intake when its followers' volumes are full. That needs a flag in the peers' frames.

## The scrubber stopped healthy groups

It emptied a replica for one bad block, even the only replica, or one of the last two. Such damage is now only recorded, and the replica polls the other voters until all
are normal and undamaged. Two damaged replicas both keep their data, since a snapshot from a damaged leader would empty that too. Better, and not built:
fetch only the damaged rows, and rewrite a damaged index from its copy in memory.

## Open findings of the review

- A read that is in flight across a relocation and the reclaim of its segment returns no entry for an unreleased index, and `Applier` then stops the node.
  `WalLog.read` should retry if that index's ordinal has changed.
- With latent damage on two replicas, neither is rebuilt although a good copy exists.
