# Binaries and configurations as blobs

## The problem

Binaries were rows of the catalog, so every node held every one in its heap, and compiled every current module. A Rust module cost 368 KB on every node, so a node of 8 GiB held about 3,500, however many nodes the cluster had.
The goal is 100,000 tenants with 50,000 distinct modules.

## Where a blob lives

The plan was "fsynced on two nodes before the catalog names it, kept on three in different zones". It left open which nodes, and who records that.

| Option | Verdict |
|---|---|
| A row for each blob that lists its holders, repaired by the controller | Rejected: 50,000 rows, and a transaction for each blob when a node dies |
| The replicas of the partition that the blob's hash selects | Rejected: a deploy then fails while an unrelated partition is down |
| Store on a majority of one of the stream's partitions | Rejected for the first write. A new stream has no partitions until its transaction runs, a restore sends binaries before streams, and each move would have to check deploys in flight |
| Any two nodes | Rejected: a catalog of five or six voters survives two lost disks, and its deploys would not |
| **Store on a quorum of the catalog's voters; then hosts fetch** | Chosen. A deploy is exactly as available and as durable as before. Deploys, restores and the migration share this one step |

Placement is a function of the catalog, so there is no row, report or message for a blob at rest. The heartbeat gained one boolean.

The first version had the voters delete their copies once the hosts had theirs. **That was wrong.** `ErasureReporterTest` wipes the three replicas of a partition and accepts the loss, and the code was then gone although the catalog had lost nothing.
With narrow streams, one lost partition would have taken the code of thousands of tenants, which an operator cannot replace. So voters keep every blob, on disk only. Large tables should not be kept there: `StreamHosts.getNeed` is the one place to say so.

One loss remains that rows did not have. The catalog can continue from a learner after all voters have lost their disks, and a learner has only the code that it hosts. In 7 of 150 seeds of `--data-loss`, the survivor was a drained or empty node.

| What to do with a lost blob | Verdict |
|---|---|
| Expire its versions in the catalog, so that messages become dead letters | Rejected: it cannot be undone, and nodes that started without their volumes would trigger it |
| **Let messages wait, and name the module in the status** | Chosen. A deploy stores its bytes even if it changes nothing, so deploying the same file repairs it |

## Deletion

A grace period would make safety depend on a clock. A bound in catalog versions never passes in an idle cluster. Instead a node asks the catalog's leader, whose pins are in memory: a later leader needs none of them, since its predecessor can commit nothing more.
A restore spans leaders, so nothing unnamed is deleted while one runs. Backups and replays needed no change, because a blob lives at least as long as the row did.

A named blob goes only after the three replicas of one partition have confirmed their copies. Two nodes with different catalogs could each rely on the other. So a confirmation takes the blob out of the confirming node's own round, and the round that began last relies on copies that stay.
This needs nothing from moves of replicas or of slices. Tying the copies to the retention of former replicas was shorter, but every new kind of move would have needed its own rule.

## The cache

Admission by the pool's total is gone, since modules can be evicted. Without any admission, one stream's 16 modules could exceed the cache and never be loaded together. So a version records its compiled size, and one tenant's current modules may take half of the pool.

Loading only on demand would make each failover compile a share of all modules, and loading everything first would make a restart as long as that takes. Nodes load in advance while there is room, and count as warm after 5 s of it, or [up to 60 s](tenants-speed.md#restarts) with up to 8,192 modules.

The run with 100,000 tenants found a bug that the tests had not: the cache filled first, the definitions grew afterwards, and nothing was evicted for them. The account reached 859 MB of 671. `definitionsDisplaceLoadedModules` fails without the fix.

## The upgrade

`Hello` names the highest cluster version that a client supports, which 0.2.0 leaves 0. The migration stages each row like a deploy, and then deletes it. Two traps:

- A stream row of release 0.1.0 gets its layouts from its binaries each time it is read. Without rewriting those rows first, the node does not start again after the migration.
- A fetched copy of the catalog omits binaries. During the migration it must include those that are left, or an accepted loss would adopt the copy and delete them.

## Measurements

Three nodes of 3,840 MiB shared 6 CPUs with the client. They had 240 partitions, and 100,000 tenants with 49,830 distinct modules: 70% scripts, and 30% Rust modules of about 158 KB. Every node hosted every stream, and no messages flowed.
To save disk space the nodes' blobs were hard links to one copy, so they shared its page cache. Each figure was measured three times. There is no run of the old code, whose pool of 512 MiB could not hold the 2.4 GB of binaries.

| Measure | Result | Goal |
|---|---|---|
| Restart after SIGKILL, until the cluster is healthy | 10.8, 11.0 and 11.7 s | 15 s |
| 200 first deploys at ten a second | p50 18, 18 and 15 ms; p99 46, 39 and 43 ms | p99 100 ms |
| 200 replacements at ten a second | p50 27, 31 and 37 ms; p90 40, 43 and 56 ms; **p99 196, 210 and 201 ms** | p99 100 ms |
| A node's live heap | 699 MiB, with a full cache; measured once | |

The replacements **miss the goal**. Each holds its stream in all 240 partitions. The slowest take about 200 ms in every run, which suggests one fixed stall; it was not profiled.

## How the tests were seen to fail

Each bug was planted by itself for the simulator, in at least 40 seeds of commit 1f3cad64, of which a quarter ended early for an unrelated reason. Those for the unit tests were planted together.

| Planted bug | Caught by |
|---|---|
| A deploy waits for one voter instead of a quorum | `BLOBS_ARE_DURABLE`, seeds 2, 10, 17 and 6 more |
| The collector ignores pins | `BLOBS_ARE_DURABLE`, seeds 7, 16, 19 and 40 |
| No fsync of the directory | `BLOBS_ARE_DURABLE`, seeds 2, 7, 8 and 7 more |
| The blobs of a replaced row are not reconsidered | `BLOBS_FOLLOW_STREAMS`, seeds 1, 2, 3 and 21 more |
| A failed fetch is not retried | `PROGRESS`, seed 50 |
| The collector ignores a keeper's lack of the blob, and a removal does not wait | No seed, since the voters have copies too. `BlobTest.leavingNodesStayUntilOthersHaveTheirBlobs` |
| A damaged blob is not fetched again | `BLOBS_FOLLOW_STREAMS`, seed 116; `BlobTest.damagedCopiesAreReplacedFromTheIntactOne` |
| A node is warm without its blobs | `BlobTest.emptyNodeHasItsBlobsOnceItIsWarm` |
| A restore pins nothing | `BlobTest.restoredBlobOutlastsTheLeaderUntilItsStreamNamesIt` |
| Rows of 0.1.0 are not rewritten | `FormatFixtureTest` |
| The collector trusts its own catalog that a blob is unnamed | **Nothing**, in 190 seeds. The node fetches the blob again once its catalog names it, and no test has a second fault in between |

`bin/test-upgrade` runs the upgrade on real processes from 0.2.0: the command names the connected old client, and afterwards the replays and a restore of the old backup pass.

## Cost

The product gained 3,237 lines and lost 399; the simulator gained 255, and the tests 726. A restore now costs two fsyncs for each binary on each voter, where 128 shared one entry.

## For tables

`BlobStore.createWriter` and `ReadBlob` move any size in chunks of 256 KiB, and `StoreBlobs` makes nodes pull from any peer. A table needs its hashes in `StreamDefinition.listBinaryHashes`, an upload that writes to the leader's store
where `BlobStager.stage` offers an array, and a way to map a file, which `FileSystem` lacks.
