# The HTTP API

**Problem.** Serve HTTP from a node's own process without a second authorization path, without blocking its network threads, and without letting
a caller exhaust its heap, which ends the process.

**Forwarding.** At first each request went through a Java client with the caller's token, of which a node cached 128. [One client for all tokens](http-gateway.md) replaced them.

**Threads.** Each connection has a virtual thread that pulls from a Netty channel with automatic reads off. Netty's `HttpObjectAggregator` was ruled
out because it buffers a whole body before the token is checked.

**Output streams.** A consumer held one page per partition: 240 pages of 256 KiB are 60 MiB for each slow reader. `ConsumerOptions.bufferBytes`
discards pages beyond a limit and reads them again, which trades repeated reads under a backlog for bounded memory. Every event carries a whole
cursor, of more than one character per partition, because `EventSource` may resume after any event.

**Statuses.** `OUTCOME_UNKNOWN` is 504, because proxies and HTTP libraries may repeat a request after 503.

**Ports.** A local cluster takes free ports for HTTP. A fixed offset from `--base-port` would collide with a second cluster at that offset.

**Checked once, outside the tests**, on three nodes with TLS: with two nodes killed, a batch of 200 with an `Idempotency-Key` ended as 504. Repeated after their
restart, it reported 106 applied and 94 duplicates, and produced 200 outputs.

## A reused idempotency key

**Problem.** Each partition compared a batch's checksum with its own mark of the key. A second batch under the key applied in every partition that
the first had not reached, and the response was 422 only if the two shared a partition.

| Option | Why not |
|---|---|
| Remember keys on the HTTP node | A retry may reach any node, or a restarted one |
| Remember them in the catalog | One Raft group, copied to every node, would commit once per batch |
| Mark every partition with each batch | Two concurrent batches can each win some partitions, and a single send would cost 240 commits |
| Derive the source's id from key and body alone | Nothing is dropped, but the second batch applies instead of being refused |

**Chosen.** The partition to which the key hashes commits a claim, the first 64 bits of the SHA-256 of key and messages, before any message is sent.
The claim is an ephemeral source's mark, so it needed no new storage, quota or expiry. The messages' source id comes from the same digest: a claim can
expire a little before the batch's marks, and a new batch under the key would otherwise meet those in some partitions.

With the former client, both new tests of `HttpApiTest` fail: the one that kills each node in turn, and the one with concurrent batches.

**Cost.** The digest is 3% of a node's profile samples, and the claim is one more commit before the batch. These are alternating runs of
`pawl bench http --keys 100000 --duration 10s --set memory-mib=5000`, all verified, in thousands of messages per second. Each row had an 8-core VM to itself.

| Batch size; connections | Without a key | With `--idempotency-keys` | Change of the median |
|---|---|---|---|
| 1,000; 24 | 467, 439, 397 | 358, 311, 334 | -24% |
| 1,000; 96 | 366, 426, 435 | 363, 352, 340 | -17% |
| 100; 48 | 172, 130, 146 | 95, 83, 97 | -35% |
| 1,000; 24, on an idle 32-core VM, one run of 6 s | 1,373 | 1,185 | -14% |

A request has three steps in turn instead of two: the stream's lookup, the claim and the messages. That alone predicts a third less for small batches; they were
not profiled. Sending the messages during the claim would let a refused batch apply, so nothing was changed. An earlier attempt, at a load average of 19 to 53,
gave 181 to 710 thousand and no usable ratio.

## Changes with an unknown outcome

Every unknown outcome of a change was 504, which `curl --retry` repeats, and the gateway gives each request a new change id. An idempotency key for changes would be exact,
but only for clients that send one, and change ids come from the leader. So a route now declares when it is safe to repeat, and all others answer 424, as sends do. The default is
"not safe", so that a new route cannot forget it. `INTERNAL` gets the same treatment, since the gateway can fail after the change has applied.

## Slow batches after a restart

**Problem.** In [the third audit](audit.md#runs), HTTP senders completed at most 3 batches a second for 20 s after a restart of most nodes, while the Java sources kept their rate.

**Wrong guesses.** The first suspect was the client inside each node, with stale leader hints or backoff. Timers around the stream's lookup and the claim showed tens of
milliseconds, while the messages took seconds. The second was an exhausted memory budget, which a counter never saw. Five local nodes with the audit's workload and
`instance-memory-mib=24` did not reproduce it: the rate was back within 2 s of `cluster up`. The audit's VMs did, where a load takes 3 ms or more.

**Cause.** It was in the engine. A message that must wait requests its instances on arrival. After a restart, clients resend seconds of traffic at once, and the
budget evicted those instances again before their messages' turn. The first message of the queue then loaded one instance, waited, and loaded the next. At 3 ms a load that
is at most 330 messages a second, and a partition received about 400, so its queue grew until tasks expired at 5 s. A pipelining source keeps its rate with such a delay.
An HTTP batch of 100 waits for the slowest of about 45 partitions.

| Option | Verdict |
|---|---|
| Pin the instances of waiting messages | Not built: a queue may hold 16 MiB of messages, whose instances could exceed the budget many times |
| Replace the request on arrival with a sliding window | Not built: it saves the wasted first load, but changes the path of every workload above the budget |
| A blocked queue requests the instances of its next 256 tasks, up to about one load's 1 MiB | Chosen. Due timers had the same defect, and share the fix |

One run each on the audit's VMs, for 140 s at 30,000 messages/s, with temporary counters in both builds. All nodes lost power at second 33, and three of five at second 90.

| | Before | After |
|---|---|---|
| From each restart until 20 batches a second | 21 s; 20 s | 10 s; 13 s |
| Longest wait in a queue after the first restart, on five nodes | 5.0 s, the timeout, on all | 1.1 to 1.4 s |
| HTTP batches confirmed | 5,811 | 7,275 |
| Violations | 0 | 0 |

In both builds, about 6 s of that time pass before a restarted node applies a message. `IntakeTest` has a regression test for messages and one for timers: without the
fix, 4 of 100 tasks finish in five turns.

## Shares of a node

**Problem.** One tenant could hold all connections, streams, token clients or body memory, and so could 2,048 sockets that sent nothing.

A fixed quarter per tenant lets four tenants take everything, and wastes the node when one tenant is alone. `SharedLimit` lets a tenant hold as much
as it leaves free, so seven greedy tenants are needed to take 64 streams. Connections cannot be charged to a tenant when they are accepted, and a proxy
reuses one for many tenants, so only requests in progress are charged, and idle connections are evicted. A separate pool for unauthenticated
connections was rejected: every connection starts in it, so filling it locks out all new clients.

Body memory was reserved chunk by chunk, so concurrent uploads could each get a part and be refused. It is now reserved from `Content-Length`.

## Throughput

`pawl bench http --keys 100000` on an idle 32-core VM, three nodes, 63 partitions; three alternating runs of each commit, all verified.
The options are in [the manual](../docs/http.md#throughput).

| Per second | Before (42d9257) | After (a9a767c) | The change that affects it |
|---|---|---|---|
| Messages in batches of 1,000 | 1,248,625, 1,265,875, 1,267,250 | 1,248,500, 1,300,500, 1,328,750 | The cached stream id, and one wake-up per batch; the ranges overlap |
| Single messages | 20,600, 22,117, 22,438 | 24,976, 25,070, 26,472 | The cached stream id: +13% |
| Events | 181,489, 189,169, 202,136 | 339,182, 384,269, 397,581 | Cursors without the reflective codec, and JSON without a tree: 2.0 times |

**Wrong guess.** The catalog lookup per send was the suspect, but batches already ran at six times the goal of 200,000 messages/s. It cost a single
send 0.7 ms of 5.3. Single sends are bound by latency here: 120 connections each wait 4.6 ms for a commit. After the change, the profile of a node is
flat, and the event loops take about twice the samples of the HTTP threads.

**The cache's age.** A cached id must not reach a removed stream after another has taken its name. A removal returns when every partition has seen it,
or after 2 s, so an id is kept for 1 s, and a send that every partition answers with `NOT_FOUND` looks it up again. If the catalog's leader changes
during the removal, it returns early, and for that second a lagging partition may still accept the old id, as it may from any client.
That can lose an acknowledged message, so the cache [was removed](first-use.md#defaults).

**Events.** Encoding the cursor took 55% of the stream's samples. An id on only the last event of each write would be faster still, but a client
that reconnects in between would get events twice.

## The console

A node counts only the partitions that it leads, and the browser may reach only one node. So `/v1/traffic` asks every node over the client protocol
with the caller's token, and each node filters its own answer. It takes both samples itself. Differences in the browser would need every tenant's
counters from every node each second to find the ten busiest. A tenant sees no latency, because the histogram counts all tenants' messages.

axe-core reported no violation on the three pages (overview in both color schemes); that check is not part of the tests.
