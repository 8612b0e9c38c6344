# An expelled Kafka source proves nothing

**Problem.** Kafka fences a group's offsets, but neither the [checksums](kafka-compacted-positions.md) nor the copies of checkpoints. A test on real processes paused source A until Kafka expelled it.
B committed 100 records, Kafka lost them within one leader epoch, and new records took their offsets. A then reached the partition's leader but not the coordinator, and wrote the new records' checksums.
Once compaction had removed B's last sample, A's entry verified the log for B, which skipped 99 retained records without an error. The model had only one member at a time.

A matching entry shows that *somebody* read the record. The question is whether the checkpoint's writers did.

| Option, on paper | Verdict |
|---|---|
| Store the checksum topic's end offset with the commit | An expelled member can also write before that commit |
| Count only the last committer's entries | A quiet key's entry is from any earlier owner, so most restarts would refuse |
| Write entries after the commit | A crash between the two leaves samples without entries, and a crash must not need an operator |
| A transactional producer for each partition | New permissions, and a transaction for each commit |
| The writer's id in the key | Nothing is overwritten, but each restart can add an entry for every key |
| Each owner's range in the checkpoint | The metadata has 4 KiB, and owners have no limit |
| **The writer's id in the value, and an agreed end for each writer** | Chosen |

## The rule

Each ownership of a partition has a random writer id, and the samples name their last writer. An entry verifies a record if its writer is that one, or if the record is below the writer's agreed end.
Before its first entry, a new owner stores the end of the samples that it has loaded as the agreed end of their writer, and as its own, since it has verified them. The second lets the uncommitted entry of a crashed
owner stand in for the one that it overwrote.

Agreed ends need no fencing: they only repeat a stored checkpoint, so a late one is at worst too low. They are positions, not offsets, so what a member reads after a truncation lies above them.
A restart within a process keeps the writer id, because its samples may be uncommitted.

## The copies

Reading the code showed the same hole in `pawl-offsets-NAME`. An expelled member's copy had samples of the new log, and a verified end that covered its successor's marks. After an expiry of the group, those marks
skipped new records unverified. A loaded copy now verifies no mark after its settled end (`Checkpoint.toUnfenced`).

## Costs

- 8 more bytes for each entry, and one record of 16 bytes for each ownership that reads a record. Compaction never removes those, like the entries of deleted keys.
- If the matching entry is an earlier owner's, a verification reads the checksums' partition once more for each such writer. Nothing was timed.
- An expelled member can overwrite a valid entry. If that record is later the last one left, the source refuses although Kafka has lost nothing.

## Tests

| Planted behavior | Fails in `SourcePositionsTest` |
|---|---|
| Any writer's entry counts | `EXPELLED` 99 |
| A copy keeps its verified end | `copyOfAnExpelledMemberVerifiesNoMarkOfItsSuccessor` |

The mixes with crashes and compaction still allow no error.
