# Backups

An operator's first reason not to adopt Pawl was that it had no backup. A restore must work onto another node and partition count, and sources must resume exactly once.

## What is copied

| Option | Verdict |
|---|---|
| The immutable runs of a flush, as first designed | Rejected. Every node would need the target's credentials or a shared directory. A merge or a change of leader gives new files with the same content, so the copies would not be incremental. A restore would have to read every older row format, and erased keys would stay in the files |
| Logical items, read by the command from each partition's snapshot | Chosen. It costs a full read of the store for each backup |
| One object for each 512 KiB of items | Rejected by calculation: such an object has about 480 `fleet` instances, so a change of 1% of them touches 99% of the objects |
| Chunks of about 3 KiB at content-defined boundaries, in packs of 2 MiB | Chosen. It also skips the unchanged parts of a large state. The indexes add 1.1% |

A pack is reused by at most 15 later backups, and only while a quarter of it is in use. That bounds a reader's cache, the garbage in a target, and how long erased bytes stay there.

## The pause

The design logged the pause of forwarding. Here it is in the leader's memory, and the attempt counts only if the same term confirms the resumption. A failover loses the cut in either case.

## Sources

Marks of different partitions cannot be merged, so a restored stream keeps its hash function, and each old mark becomes a filter. The first version showed filters only to the server. A different
file under the same source name would then have been reported as duplicates, so an open now returns them, and the command checks its input against them.

## Faults found before it was released

| Found by | Fault |
|---|---|
| The simulator | Outputs were restored before dead letters, which changed their order within a key. They are now read in one sequence |
| The simulator | The first restored instance of a module made the others in its request look unloaded, which ended the node |
| Reading | The fast path for a source's consecutive messages skipped the filters, and would have applied messages twice |
| Reading | A new cluster counted output ids from 1 again, so a consumer that ignores known ids would have dropped new alerts. A restore now skips to the present history epoch |
| The simulator, seed 102431 | A late copy of a pause request paused a new leader, which had forwarded messages meanwhile, and the backup lacked them. That was the price of an unlogged pause. A cut now names the pause that was answered |
| A test | Two new partitions returned the same filter, which `send` took for a mismatch |

Planted bugs, in seeds 1 to 40 of `pawl verify simulate --backup`: without the pause 7 fail, with applied forwards restored 18, and without outboxes 30.

## Measurements

`bin/bench-backup s3://backups/pawl --rate 400000` at `19ab6281`, twice, on one 32-core VM that also ran SeaweedFS. [The manual](../docs/backups.md#speed) has the figures.
In the first run SeaweedFS wrote to the VM's disk, and the slow window had a sync p99 of 25 ms and 2% steal time. All 63 partitions flush at once for their cuts, which is the suspected cause.
In the second it wrote to memory, and the slow windows had up to 31% steal time, so that run decides nothing. Cuts in waves are not built; they would lengthen the pause of forwarding.
