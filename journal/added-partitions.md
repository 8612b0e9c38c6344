# Adding partitions to a running cluster

## The problem

The partition count was fixed when a cluster was formed, so a cluster of three nodes could not give work to thirty. With slices, a partition has no hash range, and a new one simply starts empty.

A request names the total, so a repeat does nothing. The catalog's leader places the new partitions on nodes that are up, and moves no other replica; the controller balances them afterwards. The change is answered once it is in force, which means that they have leaders.

## Starting with a node down

A group with an empty log starts only when all of its first voters say that it has never started, since one with a lost disk cannot know. A node whose current catalog has lacked a partition during this boot does know, so it marks that replica as intact, and two of three suffice.
Without that, the death of a node just after the request left its new partitions waiting for it.

## A catalog that loses a partition

After an accepted loss, the catalog can lack an added partition whose replicas are still on disks. Ids are dense, so the next request uses that id again. Both logs would start in term 1, and Raft takes entries of equal index and term to be equal.

| Option, on paper | Verdict |
|---|---|
| Skip ids, as for streams | Routing tables, statuses and cursors are indexed by partition |
| Adopt the partitions that nodes report | A node that is down reports nothing, so ids can still be used again |
| Refuse until every node has deleted its replicas | An old disk can bring one back later |
| Compare the version at which a replica was created | Appends carry no version, so a lost partition's leader could still write to its namesake |
| **Start in a history epoch above the catalog's** | The lost partition's terms are all lower. To the protocol it is a replica that an accepted loss has given up, a case that it already handles |

A node deletes a replica whose id a current catalog lacks, or whose term precedes the partition's first epoch. Every stream in it was lost with the catalog's transactions.
**Moves will end that:** a stream that the catalog still knows can then have a slice there. Before they land, a lost partition must be adopted instead, or the slice reported as lost.

A copy of the catalog that is not current can also predate a partition. Its replica still opens, so that the proof of an old disk reaches it.

## Planning time

A new cluster's leaders were planned on the catalog's loop, in quadratic time. Instead of moving that to another thread, one linear pass now starts the search near its end. CPU seconds in a new JVM, one run each:

| Nodes; partitions | Before | After |
|---|---|---|
| 3; 240 | 0.17 | 0.06 |
| 3; 1,000 | 0.66 | 0.08 |
| 3; 4,096 | 3.01 | 0.18 |
| 300; 4,096 | 0.49 | 0.73 |
| 1,000; 4,096 | 0.69 | 1.05 |

With hundreds of nodes, the time is in the choice of replicas, which did not change and still runs on that loop.

## A node that has not caught up

A wiped node that was still copying the catalog served a routing table from before the addition, so a valid cursor was refused as having too many partitions. Clients must still get a table while the catalog has no leader.
So only a caller that needs every partition asks for a copy that has caught up, and retries until a node has one.
