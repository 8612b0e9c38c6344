# Simulating the real storage

## The problem

The simulator replaced the WAL and the state store with an imitation of their interfaces. So recovery, the reuse of segments and the manifest ran under
no seed, and with every directory fsync removed, all 135 storage tests passed. The WAL is about to get several writes in flight, which changes recovery.

## Options

Storage is blocking code on a dozen threads. The simulator needs it on one thread, in an order that a seed decides.

| Option | Verdict |
|---|---|
| Run each storage task atomically, after a simulated delay | Not built. A crash never falls inside a commit, and a merge never overlaps a read. The waits for space and for merges would need rewriting |
| Rewrite storage on an asynchronous file interface | Not built. Merges and queries would become state machines, and the real path would gain a hand-off per I/O |
| Real or virtual threads that pass a token | Not built. Each I/O would wake a thread twice, and the scheduler of virtual threads cannot be replaced |
| A continuation for each storage thread | Chosen. The blocking code is unchanged, and yields at each I/O. Several writes in flight are simply several threads on one `FileHandle` |

The price is `jdk.internal.vm.Continuation`, in one class. The interpreter already depends on an internal class in the same way, and nodes never load this one.

## Cost

All figures are from a 32-core VM with a load average of 30 to 45, so they compare only with each other. Three JVMs ran seeds 1 to 300 side by side.

| CPU per seed, ms | Seeds 101 to 200 | Seeds 201 to 300 |
|---|---|---|
| Release 0.1.0, which takes 200 on a quiet machine | 306 | 332 |
| Just before this change | 424 | 342 |
| With the real storage | 551 | 418 |

In a later profile, with the new disk faults and more checks, a seed took 710 to 770 ms, and storage had 21% of the samples: 10% in the state store,
8% in the simulated files and 3% in the WAL.

`StorageBenchmark DIR 300` measured the real write path, in µs of CPU per entry. Run alternately, the old code took 0.64, 0.69 and 0.71, and the new 0.80,
0.76 and 0.80. Two more pairs had 0.81 against 0.89, and 0.70 against 0.82. I suspected extra wake-ups from the semaphore that replaced the blocking queue.
That was wrong: run at the same time, both made 55,000 context switches and 17,500 writes, and took 0.89, 0.84 and 0.86 against 0.92, 0.85 and 0.91.
So the change costs between 1% and 25% in these pairs, with no known cause, and it should be measured again on a quiet machine. The median commit took 342 to 382 µs before, and 310 to 363 after.

## Faults in release 0.1.0

The first three came from writing down the file system's model, and were fixed in the same change. Restoring each fails `CrashConsistencyTest`.

| Fault | Fix | Failing cases of 102 |
|---|---|---|
| After a failed fsync and a restart, the last frame could be only in the page cache. Recovery kept it, and its own fsync did not cover it. This needs a file system without direct I/O | Recovery writes the unconfirmed frames again | 82 |
| A process that was killed just after it had renamed `data.new` left that name unsynced for good, so a later power loss could remove all of `data/` | Each start syncs the node's directory | 1 |
| A frame that ran past its segment's allocation stopped the node on a full disk | It allocates first, and waits for space | 8 |
| A start that was interrupted while it allocated `storage.reserve` left an empty reserve for good | The size is checked | Not tested |

## Removing each fsync

Each line was deleted by itself, and these tests were run: `CrashConsistencyTest` (C, 102 cases), `DamageTest` (D, 15), `SimulatedDiskTest` (S, 29) and,
for the format marker, `Format1MigrationTest`.

| Removed | In | Failing cases |
|---|---|---|
| The staging directory | `NodeDirectory.createDataIfAbsent` | C 2 |
| The parent of the node's directory | The same | C 38, D 4, S 9 |
| The node's directory | The same | C 54, D 9, S 10 |
| `data/`, for the format marker | `NodeDirectory.raiseFormatVersion` | The migration test |
| A small file, such as the manifest | `FileOperations.tryWriteFile` | C 101, D 9, S 12 |
| The node's directory, after moving `data/` aside | `Quarantine.moveDirectory` | D 1 |
| The node's directory, after creating `damaged-N/` | `Quarantine.createDirectory` | D 2 |
| `damaged-N/` | `DamagedGroups.quarantineGroup` | D 2 |
| A new store's directory | `StateStore.create` | C 2 |
| The store's directory, at recovery | `RunFiles.finishRecovery` | C 2 |
| The store's directory, before the manifest's rename | `RunFiles.replaceManifest` | C 4 |
| The store's directory, after it | The same | C 97, D 7, S 2 |
| A run | `RunFiles.Output.finish` | C 102, D 8, S 6 |
| A resumed segment | `SegmentWriter.resumeSegment` | C 45 |
| The WAL's directory, at recovery | The same | C 2 |
| A frame | `SegmentWriter.writeAndSyncFrame` | C 102, D 10, S 7 |
| The WAL's directory, for a new segment | `SegmentWriter.startSegment` | C 95, D 5, S 4 |
| The WAL's directory, for a recycled segment | `SparePool.recycleOrDelete` | C 1 |
| A zero-filled spare, which only saves time | `SparePool.fillWithZeros` | S 1 |

Without the fsync of commits, 38 of 60 seeds of the cluster's simulator fail too.

My first test only interrupted a random workload at random operations. Three removals survived its 150 seeds, and two failed a single seed: some windows
are one operation wide, and need a particular subset of the unsynced changes. A sweep over every operation of a fixed script, six times each, finds them.
The recycled segment survived even that, twice. Recovery deleted the restored segment again, because it was over the budget, and the overwritten part
held only a header and a checkpoint, which no replay reads. The sweep now raises the budget and lets the scrubber run.

The fsync after the deletion of `storage.reserve` is gone, because each start now syncs that directory.

## Ready for several frames in flight

A format 2 frame has its confirmed offset, and the idle tail mark is an ordinary frame. Recovery already applies the rule for several frames, and zeroes the frames that it
discards. The writer still has one frame in flight, so only `SegmentScannerTest` reaches a whole frame after a torn one, and no test depends on the zeroing yet.
