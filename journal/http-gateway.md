# One client for all tokens

**Problem.** Each token had its own client, with threads, connections and a buffer. With 3,000 tenants' tokens a node served 200 requests/s with 1,175 threads, and
refused the 129th token. Every send also asked the catalog's leader for the stream's id, and a batch covered one stream.

## Who checks the token

| Option | Verdict |
|---|---|
| The HTTP node checks everything, and forwards as the operator | Rejected. It would repeat every permission check, and a node that was paused during a revocation is not waited for, so it would get a revoked token's messages applied |
| Confirm the node's catalog with the leader before each group of requests | Rejected. It adds a round trip, and is not exact while the catalog has no leader |
| One frame for each token | Rejected. 3,000 tokens would share no batch |
| Frames carry the version of the HTTP node's catalog | Rejected. Any revocation would fail every tenant's frames in flight |
| A `DELEGATE` frame lists the token ids of the next frame | Chosen |

The serving node runs a call with the principal of its own copy of the token, and charges that tenant's pools. A `SEND` frame mixes tenants, so the HTTP node checks
role and scope, which never change, and the serving node only checks that each token exists. It cannot tell a revoked token from one that it has not heard of, so it
refuses the frame as `UNAVAILABLE`. Before each attempt, the HTTP node drops the messages of tokens that its own copy lacks. Whichever copy is behind catches up.

The check runs on the event loop, where the catalog that the engine uses is known to be no newer. Direct clients had a gap there: a frame that waited for the intake
tick still ran after its connection was closed. They now get the same check. A long poll's reply is checked again, since no closing connection discards it.

The connections authenticate with a hash of `cluster-secret`. With `operator-token`, replacing it node by node would have stopped all HTTP traffic.

## Stream ids

The node's copy of the catalog resolves names. An earlier cache [was removed](first-use.md#defaults), because a lagging partition could accept a removed stream's id.
Since [changes are enforced](administrative-changes.md), a deploy that reuses the name succeeds only after every partition refuses that id. A miss, or a partition's
`NOT_FOUND`, first waits for one catalog version from the leader, which concurrent requests share.

## Sources

A batch had a whole source to itself, so that its failure reached no other. A batch over 700 streams would take 700 sources, and marks would grow as streams times
concurrent requests times partitions. One shared source per stream would let one request's refusal fail another's messages. So a batch leases single chains, one for each
stream and partition that it reaches, and only pairs that are really in use at once get a second.

## Results

In three alternating runs of 20 s with 300,000 keys at 400,000 messages/s, with sequences, the servers' CPU time per message was 1.40, 1.16 and 1.29 times that of the Java client without them.
The changes were not measured one by one. [The manual](../docs/http.md#throughput) has a longer run, with kills.

| Path | `pawl bench` options, besides `--workload fleet --duration 20s` | Messages/s | p99, ms | µs per message |
|---|---|---|---|---|
| The Java client, for comparison | `--keys 300000 --rate 400000 --warm-up 10s` | 400,000 | 35, 34, 28 | 28, 28, 19 |
| `POST /v1/messages` | `http --keys 300000 --rate 400000 --sequences --batch-size 200 --connections 120` | 400,000 | 73, 45, 43 | 40, 32, 25 |
| Single messages with 3,000 tokens | `http --keys 100000 --rate 20000 --sequences --tenant-tokens --batch-size 1 --connections 900` | 20,000 | 337, 24, 21 | 485, 448, 415 |

One run lasted 10 minutes, at 60,000 messages/s on an overloaded machine, with two HTTP workers and 7,412 simulated kills. All states and 362,512 outputs were right, and no window met the latency limits.

In a profile on a loaded machine, the HTTP threads' time for batches went to parsing (37%), the producer (28%) and the catalog's sorted maps (13%). A cache for the last
was not built, since the goal was met.

## Single messages

One message per request cost about 400 µs on the servers. In a profile, the event loops had 13% of that. The virtual threads and their timers had 45%, the network threads 29% and the producer 5%, much of it in waking each other.

| Change | Why |
|---|---|
| A request does not wait for the write of a small response; the next one does | It saves one wake-up of the virtual thread, and the next read is requested with the write |
| One timer per connection serves all reads until it expires | Each timed wait of a virtual thread woke the JDK's timer thread |
| The producer's linger reaches its full length at 10,000 messages/s instead of 50,000 | A node with 7,000 requests/s transmitted every 0.5 ms, although the partitions take frames only at their tick |

In alternating runs on an idle 32-core VM, the three together lowered the cost from 385, 369 and 361 µs to 310, 307 and 311 µs (055ea376 and ade651c9). They were not measured one by one.
Those runs had 60,000 keys, so the busiest keys' connections could not keep up, and both builds got 17,000 of the 20,000 offered requests/s.

Three carrier threads instead of ten cut the virtual threads' share from 40% to 29%, in one run on a loaded machine. That was not adopted, since it would cap the parsing of large batches.
Serving small sends on the network threads would remove two more wake-ups, but needs a second, non-blocking path through authentication and name lookup.

## Default quotas

A default that only new tenants copy would leave 3,000 existing ones to be changed one by one. Resolving defaults at each read would change every reader, and the stored rows of 0.1.0.
So a change of a default rewrites, in one transaction, each tenant that has not set that quota. A tenant cannot yet return a quota to the default.
