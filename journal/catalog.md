# The catalog

## Problem

Every node needs the tenants, modules, tokens and placement, also while the catalog has no leader. A change must be cheap with 3,000 tenants,
partitions must never see an uncommitted change, and a node may return with an old or empty disk at any time.

## Rows and persistent maps

The catalog is a set of rows. A transaction is a list of row writes and deletions. That list is the log entry, and its rows are what the store
keeps, so followers run no command logic, and a rule can change without changing what an old log means.

| Option | Cost of one change | Verdict |
|---|---|---|
| Copy all maps for each version | O(tenants) on every node, so quadratic for a fleet's deployment | Not built |
| Mutable maps, and a second copy for committed state | O(1), but partition loops need a lock, and a refused command needs an undo | Not built |
| Persistent sorted maps (PCollections) | O(log n) | Chosen |

Immutability solved three problems at once. The leader keeps a queue of speculative versions, and publishes each when its index commits. A refused
command throws, and its version is garbage. And a command can run as a trial, so that a deployment that is over quota, or is a retry, holds no stream.

Publishing from the commit gate looked sufficient, and is not: a proposal can commit after leadership is lost, when the gate has failed it and the
state machine is not asked to apply it. The control loop compares the queue with the commit index instead.

## What a node needs before the catalog

After a full restart nobody knows the commit index until there is a leader, and an election needs the peers' addresses, which are in the catalog.
So the cluster id and the addresses are also stored apart, as the hard state of a log with no entries, and are durable before the catalog opens.

A node with an empty disk has no address to answer to. The catalog's leader therefore sends an invitation to each node that does not report, and
voters invite each other while there is no leader. Init, adding a node and replacing a disk all use this one path.

The store makes a write durable within 10 s by default. A node killed in that window had no catalog, so without a catalog leader it opened no
partition, and could not even say which node it waited for. The first test of the override hid this by idling for 20 s. The catalog's flushes now
request a sync (at most one per 250 ms), and status falls back to the stored addresses.

## Old copies

Any copy of the catalog may open the replicas that are on the disk. Creating or deleting a replica, or changing a membership, needs a *current*
copy: one that has reached a version that the leader confirmed, with a quorum, after this boot. The same request serves authentication. A token
that was created a moment ago may be unknown to a follower, so an unknown token is refused only after that check. The reverse is not checked, since
intake must go on without the catalog: a node that missed a revocation accepts the token until it catches up, and then closes those sessions.

## Changing a module

Pending changes live only in the leader's memory, and the catalog records just the hold. A new leader releases every hold, and clients retry with
the same change id. Storing prepared changes would let a new leader finish them, at the price of more row types and binaries that nothing names yet.

The first barrier asked a partition's last known leader, and tried the next replica after 450 ms. After any crash that alone exceeds the 250 ms
budget of a hold, and a shorter timeout would discard the answers of slow partitions forever. Now calls stay open for the whole round, and every
replica is asked after 40 ms.

Removals and quota changes commit first and then wait for the partitions, and succeed even if one is unavailable. A new subscription reports an
unknown outcome instead, because a partition that has not seen it may still drop outputs.

## Measurements

Three node processes, 240 partitions, one blocking client, distinct modules of 2.4 KB, no instances. One run each on a shared 32-core machine with
a load average near 30, so these are rough.

| | Control loop spaces its turns | It does not |
|---|---|---|
| Linearizable read, p50 | 3.7 ms | 1.2 ms |
| 3,000 tenants, one after another | 13.0 s | 6.3 s |
| 3,000 first deployments, one after another | 19.3 s | 12.0 s |
| Replacement, request to reply, p50 / max | 19 / 45 ms | 14 / 51 ms |

The suspect was fsync, but a read with no write took 3.7 ms, and an fsync 0.19 ms. The event loop's wait for a larger batch was paid several times
per request. With 3,000 concurrent deployments onto existing streams, which share rounds, all took 0.44 s.

## Known limits

- Every node keeps every retained binary in memory, and compiles it. Only the tenants' quotas bound that.
- Requests are not rate-limited per tenant. Each replacement costs one log entry in every partition, though rounds run one at a time.
- A reset drops the module's earlier versions, so a rollback cannot cross it.
