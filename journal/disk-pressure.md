# Stalled groups, full volumes and latent damage

## A stalled group pinned the WAL

A group without a quorum cannot flush, and one 10-byte entry kept 60 MiB.

| Option | Verdict |
|---|---|
| Append the entries again | Unsafe. An append truncates the log, so a crash in between loses confirmed entries |
| Write all copies in one frame | Atomic, but the frame has no bound |
| Copies that take ordinals, then one record that switches to them | Chosen. Any change of the log abandons the attempt |

Copies widen the window by twice their size. Otherwise stalled groups that together exceed the log would copy each other forward without end.
In `RelocationTest`, 6 MB of writes leave a log with a 512 KiB budget under 1 MiB. A group that no loop has opened is not copied.

A model-run review found that a read in flight across a relocation, and the reclaim of its segment, returned no entry, which stopped the node. A read that finds nothing is now repeated if
its entry's ordinal has changed.

## A full volume stopped the cluster

| Cause | Change |
|---|---|
| Unflushed state could be many times the reserve | Groups report their dirty bytes, which count as used |
| Flushes took the last byte from the WAL | Large runs leave a quarter of the reserve |
| Two groups that waited for a merge held both write threads | A waiting write holds no thread |
| Garbage under a third of a group was never reclaimed, and a merge that did not fit blocked smaller ones | A second merge policy for nearly full volumes |
| XFS refuses even an empty file | That is a wait for space |

### A follower's volume

A leader checked only its own volume, so a smaller follower was filled until its WAL stopped, and could then apply no deletion.

| Option | Verdict |
|---|---|
| Refuse messages if any replica is full | One full disk would stop the cluster |
| Refuse them if no quorum has space | Chosen, but by itself it still fills the one follower |
| Also send no entries to a follower below half its reserve, unless the quorum needs it | Chosen. That follower misses the deletion too, so it gets a snapshot once the leader's rows have shrunk |

### Real volumes

`bin/test-full-volumes` writes 64 KiB states to three loop-mounted volumes, at about 100 MB/s, until messages are refused, and then removes that tenant. Equal volumes recovered at
the first try. A small one beside two large ones never did, twice.

| Failure | Change |
|---|---|
| Messages waited for 5 s, and senders ended with hundreds of unknown outcomes and no reason | An immediate `UNAVAILABLE` that names the cause |
| A waiting flush blocked the deletion or snapshot behind it, and their merge did not fit | Writes that free space may use all but 1/16 of the reserve |
| First attempt at that: any snapshot got this right, and growing ones took the last 12 MiB | The leader marks a snapshot as shrinking |
| An abort was queued behind the chunk that waited for space | The abort ends that wait |

| File system and volumes, MiB | Free at the refusal, MiB | From the removal until all nodes are ready and 2,000 messages are applied |
|---|---|---|
| ext4, 3 of 1,536 | 71 to 74 | 7 s |
| XFS, 3 of 1,536 | 47 to 49 | 4 s |
| ext4, 3,072, 3,072 and 1,024 | 158, 150, 3 | 17 s |
| XFS, 3,072, 3,072 and 1,024 | 172, 140, 3 | 7 s |

These are single runs on a shared machine. No node restarted. Two weaknesses remain. Bursts overran the reserve of 92 MiB by up to 70, and in some runs flushes then waited while the
WAL held half of the volume, so refusals began with 600 MiB of state instead of 1,050. And a deletion's flush cannot begin while other groups' waiting flushes fill the `FlushQueue`,
unless one of those is freed by the same deletion; no run met that.

## The scrubber stopped healthy groups

It emptied a replica for one bad block, even the only replica, or one of the last two. Such damage is now only recorded, and the replica polls the other voters until all
are normal. At first two damaged replicas waited for each other for good. They are now rebuilt in the order of their ids, after a handover to an undamaged one, since a snapshot from
a damaged leader would empty that too. Better, and not built: fetch only the damaged rows, and rewrite a damaged index from its copy in memory.

## A full volume refused every tenant

In the soak, hostile tenants filled the volume, and the honest one was refused with them. The largest tenants are now refused while the second to last reserve fills.

| Who is largest? | Verdict |
|---|---|
| By the sum over a node's partitions | Rejected: the loops would have to share it, and followers to send it |
| By its fraction of one partition | Rejected: a small tenant is the largest of a partition that the large one's few keys miss |
| By a size that falls with the free space | Chosen. It is one number per volume, and a partition takes the value of its quorum, so one small disk refuses nobody |

A single tenant thus loses 1/16 of the volume, at most 2 GiB. Keys are not counted, so a tenant with long keys is refused somewhat later than its size deserves.
On three ext4 volumes of 1,536 MiB, `bin/test-full-volumes` now refused the large tenant before any volume was full, and a new tenant could still send.
