# The slice map

## The problem

A key's partition followed from its hash, so every stream was in every partition. With 30,000 streams, a node kept a table for each pair of stream and partition, every deploy asked
all 240 partitions, and one partition without a majority stopped every tenant's deploys, sources and listings. The partition count could not change, because it defined the ranges.

## The map

A partition has no range any more. A stream's definition has a `SliceMap`, and `Partitioner` only hashes.

| Option | Verdict |
|---|---|
| A list of slices with explicit hash bounds | About 12 bytes a slice: 290 MB of catalog for 100,000 streams in 240 partitions |
| A count and a first partition | Small, but cannot describe a split |
| **Runs** of equal ranges: "ranges i to j of n, in consecutive partitions" | Chosen. A stream takes one run, or two if it wraps around: under 40 bytes with 4,096 partitions. A split of range i of n gives 2i and 2i+1 of 2n, exactly. A restored mark's `SourceFilter` already names its range in that way, so its format stays |

A stream without a stored map has a slice in each original partition. That covers every earlier stream without rewriting a row, and one method, `Partitioner.getSlices`, hides the difference.

New slices go to the consecutive partitions with the fewest. Counting them by a scan would take every stream at each creation, so the catalog keeps differences between neighboring
partitions, in total and per tenant (`SliceCounts`). Windows that do not wrap around were simpler, but leave the partitions unevenly filled.

## Clients

A client caches the map of each stream that it finds or lists, up to 100,000. The Java API takes stream ids, which a program may have from elsewhere.

| For an id that is not cached | Result |
|---|---|
| Guess the original slices, and reroute at `MOVED` | Needs the rebuilding of a source's chains that moves need, for a case that needs none |
| Always ask a node | Built first. Three tests of the producer failed, rightly: `createSource` promised to need no request, and 30,000 sources took 14 s |
| Ask only above `Routing.lastUniformStreamId` | Chosen. One number says up to which id no stream has a stored map |

Cursors list their partitions (format 3), and keep the released format while those are 1 to N. An absent partition is at 0. Each page of outputs carries the partition count, from which a reader of all streams
learns of added ones. A single request to all partitions fetches the routing table first. Shards stay defined by partition, so a narrow stream leaves some empty, which is no error: a later split fills them.

The Kafka source takes the sum of all partitions' history epochs as the identity of Pawl's history, and each epoch included the restore epoch. An added partition would have looked like a loss, so only original
partitions now include it. A narrow stream's marks give only a part of the sum, and the rest comes from the source's first open, of all streams. So **the source's start still needs every partition**.
A sum over one stream's partitions can fall when the stream is recreated, which the source takes for a copied cluster.

## Barriers

- Each stream has its own rounds, so a silent partition holds no other stream. The first version also gave each its own commits: 20 concurrent deploys then took over 40 revisions, which an existing test refused.
  Holds and releases now share commits, and a partition has one `AwaitRevision` at a time for all waits.
- `EnforcementRow` was one watermark, so a revocation that waited for a dead partition failed every later change. It now has the set of pending partitions, and a request waits for its own among them.
  A repeated attempt and a `NOT_FOUND` no longer know theirs, and wait for all that are pending.
- **A wrong guess:** that a stream's own partitions suffice. A successful deploy had implied that every earlier removal was in force, and gateways that cache ids rely on it: the removed namesake
  may have had other partitions. The simulator did not find that; a comment in the HTTP gateway did. Such a change now waits while the name's removal is pending (`StreamLocalityTest`).
- Totals outlive their streams, so a tenant's row keeps the partitions of its removed streams.

## Quotas

A share is the quota divided by the number of partitions with one of the tenant's slices. Weighting by slices or by hash ranges would let a hundred idle narrow streams shrink the shares of one busy wide stream.

**The cost:** a new partition gets its share although the earlier ones hold more than their reduced shares. A tenant that consumes nothing and adds one partition at a time can so hold about
1 + ln N times its quota, where the bound was 2. Lowering the shares once the lender's total has reached the quota was considered, and not built: the total stops being reported when
it falls, so the tenant would be refused after it has drained.

## Measurements

Three nodes of 4 GiB on six CPUs, 240 partitions, and 30,000 tenants with one stream of 10 keys, sent at 15,000 messages/s for 30 s. One build, with the widths alternating. Every message was applied once.

| | One slice | 240 slices |
|---|---|---|
| A node's live heap, of which instances take 337 | 733, 732, 733 MiB | 1,006, 1,007, 1,003 MiB |
| The producer's heap | 15, 20, 16 MiB | 64, 66, 64 MiB |
| Replacing a module, median of 30 | 18.8, 18.8, 18.9 ms | 23.8, 31.5, 21.2 ms |
| Its CPU, over all nodes | 52, 49, 49 ms | 75, 106, 60 ms |
| Cores, idle and then at one deploy a second | 0.22 to 0.31, 0.34 to 0.32, 0.27 to 0.29 | 0.37 to 0.56, 0.28 to 0.44, 0.30 to 0.32 |
| A first deploy | 11.4, 11.1, 10.0 ms | 12.5, 11.0, 8.9 ms |
| CPU per message, over the 30 s | 256, 293, 298 µs | 319, 308, 287 µs |
| The same, in the last 5 s | 324, 313, 318 µs | 250, 206, 166 µs |

Memory is the gain. With 30 keys a stream, in one run each, the wide streams filled the nodes' memory and all messages were refused, while the narrow ones took them all.
The CPU under deploys gains far less than the 2.0 to 0.6 cores that the design expected, because deploys had already stopped scanning all streams, and on three nodes every node hosts every stream.
The narrow streams' higher CPU in the last 5 s is not explained; a flush may fall there.

## Tests

`NarrowStreamTest` runs the same commands on widths of 1, 3, 9 and 10, across a restore and with unrelated partitions down, and compares the answers. The existing tests of HTTP, commands, backups and of recreated
and restored Kafka streams (158) also passed with a default of two thirds of the partitions. In the simulator, most streams of every mode draw their width.

| Planted bug | Caught by |
|---|---|
| A partition takes any key of a stream that it has | `KEYS_STAY_IN_SLICES`: seeds 2, 4, 5, 6 and 7 of 8 |
| No check of the key for a source's consecutive messages | Nothing, rightly: that path needs an existing instance, which proves ownership. The check was deleted, and saves a hash per message. **Moves need it back** while a parent still has its instances |
| A deploy's barrier asks partitions 1 to N instead of the stream's | **Not** by 80 default and 100 rollout seeds; by `StreamLocalityTest` |
| The same for a removal | **Not** by 240 default seeds, presumably because the barrier of nodes hides it; by `StreamLocalityTest` |
| The barrier asks all partitions, as before; a namesake does not wait | `StreamLocalityTest` |

An independent tester found three wrong answers, all at added partitions, which `AddedPartitionsClientTest` and `AddedPartitionsTest` now cover:

- A restore skipped the counters of only its own partitions, and an added partition started at 1, so new outputs reused restored ids. All skip again, and the catalog keeps a floor for new ones.
- A reader of all streams with an old routing table left added partitions out of its first cursor. It now fetches the table first.
- After an override, added partitions start in a later history epoch, which changed the Kafka source's sum. They now report their epoch less the first.

The work added about 4,200 lines with its tests, and deleted about 1,300.

## What moves must know

Maps never change yet, so a stream and a partition name exactly one slice. These parts rely on that:

| Part | Needs |
|---|---|
| `SliceMap` | Unretired parents, and a next id. Lookups scan the runs, and need a binary search once there are many. A change of the map must rewrite the `StreamRow`, and `StreamHosts.getPartitions` must include parents and successors |
| `Routing.lastUniformStreamId`, `Routings` in the simulator | A first move gives a stream a stored map, so a client's number can be outdated. `MOVED` must then force `FindStreamById`, and a node's answer can be older than the partition's refusal |
| Messages | They carry no slice id. Let one without an id name the slice that the stream was created with (ids 1 to N), and add the id only for successors. `Intake.isOwnKey` checks on arrival, before the duplicate check; not in `runSuccessors`, and a `WaitingMessage` is not checked again |
| Outboxes | `Route`, `OutboxIds` and `SavedForward` name the destination's partition, not its slice. `ForwardLink` has never seen `MOVED` |
| Producers | `MOVED` fails the message and drops the cached map (`StreamCache.onFailure`). Nothing is rerouted. A `StreamSource` keeps the map of its creation, and indexes marks and chains by slice |
| Requests to many partitions | They carry no routing revision. `RequestRouter` refuses a stream that has no slice in the partition, but cannot see that a caller has missed a slice. All go through `PawlClient.listPartitions` or `callPartitions`, and `Listings`; in the catalog, through `Catalog.getStreamPartitions`. Page tokens name a partition |
| Consumers | Only a reader of all streams adds partitions (`OutputConsumer.addPartitions`). A watcher's registration has fixed ones |
| Barriers | `RevisionRounds.changeWhileHeld` excludes a deploy of the stream. `Transaction.findAffectedPartitions` takes the partitions from before a change, so a move must add the successors' |
| Totals | A move must add the parent's partition to `TenantRow.formerPartitions`, or move the totals |
| Restores | `ItemTranslator` takes any saved map, but needs a slice in each partition that has the stream's rows, which parents break. The restored slices are equal |
| Idempotency keys, the epochs and names of sources | They use the slice of the key's hash, the first slice, and a slice's index |
