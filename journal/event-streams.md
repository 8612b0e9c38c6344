# An idle event stream has no call of its own

**Problem.** Each HTTP event stream read all partitions at its start, and then kept a long poll on one. 7,200 idle streams on 240 partitions put 354,000 calls on a node and stalled another tenant for 8 to 21 s
(`availability/08`). It is the suspected cause of [budgets11/02](bugs/budgets11-02.md) and [03](bugs/budgets11-03.md). The first reads cannot simply go: they check the cursor and the subscription, and return the start of the cursor that event ids carry.

**Options.**

| Option | Verdict |
|---|---|
| Limit the reads in progress | Bounds memory, but 10,000 streams still make 2.4 million calls |
| The watcher keeps each stream's last output per partition | No call for a stream that has never had outputs. A subscription's stored cursor still needs one per partition |
| The watcher sends the first reads in batches, and limits the rest | Chosen |

**Design.** `WatchOutputs` carries up to 256 reads, and its answer names those that would find nothing, with their cursors. Any other is then sent with the consumer's token, so errors and outputs take the old path.
Release 0.2.0 ignores the field, which means "send all", so no cluster version is needed. Batches leave on the pacer's grid, at most 10 a second per partition unless they are full. One read per stream is always sent, to check its token.
A removed stream or subscription is noticed by a batch every 5 s, a failover's "any stream may have outputs" goes through batches too, and `follow=false` uses the same path.

Reads in progress are limited per partition, since one limit for the node would fill with the reads of an unavailable partition. Tenants take turns under the rule of the pools. Reads are no longer cancelled when a stream
closes: a cancelled call stayed in its connection with a stack trace until its answer, and at most 8 per partition can be open now.

**Result.** On three CPUs of a loaded machine, with cold JIT compilers, `availability/08` holds: all 7,200 streams were open within 10 s, and the longest stall was 2.4 s, with the CPUs saturated. The goal of 250 ms was not
shown. An idle stream and its connection take about 50 KB of heap on 240 partitions.

**Cost.** A stream's start can take 100 ms longer. A consumer of the Java client that uses a watcher notices a revoked token at its next read; the HTTP endpoint checks it every second.

**Tests.** `OutputWatcherTest` counts one read for each of 500 idle consumers, where there were six, and follows 20 consumers through faults, with and without the new field.
