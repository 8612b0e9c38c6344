# Suspected bugs of the operator's tools that did not show

These model-run checks used real processes. Those that showed a bug are in `bug-leads5-*.md`.

| Suspicion | Check | Result |
|---|---|---|
| `cluster up --nodes 3` reports one node as a healthy cluster | Grew a cluster from one node to three, 16 times | Always three nodes. [leads5/09](bugs/leads5-09.md) may explain the report, which is unconfirmed |
| A brief clock error past a certificate's expiry | Set all three nodes' clocks 10 minutes past it, for 8 s, after the fix of [operator3/03](bugs/operator3-03.md) | `/readyz` reported the expiry. 10 s later, the cluster was healthy and acknowledged 30 messages |
| A deleted subscription's cursor with explicit positions | Deleted and created the subscription, and resumed | `CURSOR_EXPIRED`. For other positions, see [leads5/01](bugs/leads5-01.md) |
| The scripts' JSON codecs | Read both. Passed 5,000 generated valid documents through `message.json()` and `emit`, with extreme numbers, escapes, `__proto__` and large objects | All equal to Python's parse of the input |
| Output shards | Read `Shard`, `Cursor` and `OutputWatcher`. Read 5,000 outputs of 7 partitions in 3 shards, with no faults | Each output once |
| Secret rotation | Read `Authenticator` and `PeerGreeting`. Ran the documented rotation and other routine changes under load | 12,408 messages, each applied once |
| Deletion in an S3 bucket with suspended versioning | Only compared `S3Store` with Amazon's "Deleting objects from versioning-suspended buckets" | A deletion adds a delete marker there too, upon which `S3Store` deletes the versions. Lifecycle rules were not examined |
