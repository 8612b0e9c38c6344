# What a node may answer from its copy of the catalog

## Problem

"Trusted" meant that a copy had caught up once since the boot. A node that was cut off later still gave a partition count as complete ([interfaces/01](bugs/interfaces-01.md)), and said that a stream did not exist ([connectors2/07](bugs/connectors2-07.md)).
The rule now is that a copy answers alone only what no later version can contradict. The options were compared on paper.

## The partition count

| `GetRouting(true)` is answered after | Verdict |
|---|---|
| The node is not isolated | Wrong for the first 10 s, and for any node that hears one group |
| The catalog's leader confirms the version | Exact. But usage, erasure and new readers of all streams would stop with the catalog, which they do not need |
| A majority of the catalog's voters | They elect a leader anyway, so this adds nothing |
| A majority of any one partition | Two nodes that are cut off together can be one. `add-partitions` then reports an unknown outcome, and streams still go to the new partitions. `StaleCatalogTest` has that case |
| **The leader or, while none is heard, a majority of every partition** (`VersionPoll`) | Chosen. Most such callers need every partition anyway |

The poll misses added partitions only if no earlier partition has a majority that knows of them, which means that the catalog's majority is cut off from all of those, and `add-partitions` has reported an unknown outcome ([stale-partition-count](bugs/stale-partition-count.md)).

It costs one round trip to the catalog's leader for each operation on all streams, which concurrent callers share. While both the catalog and a partition lack a majority, a reader of all streams cannot start without a cursor.

## A missing stream

Ids are never reused, so `NOT_FOUND` for an allocated id is final, except for the ids that a restore has reserved. Those are now `UNAVAILABLE`, which needs no round trip.
Clients still cache a missing stream. Without that, each message of a batch for a removed stream would cost a lookup, and a consumer that had got the wrong slices once would keep them anyway.

## Callers that needed no change

`CatalogRestore`, `SubscriptionLag`, `Admin.commitCursor`, `HistoryMonitor` and `StreamFinder.findTenantPartitions` get their count from `GetRouting(true)`.
`DeadLetterRemoval` follows a lookup by name, which extends the routing table to the stream's partitions, so only an id of another stream can be refused as malformed.
