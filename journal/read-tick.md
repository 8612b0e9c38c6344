# A tick for reads

## Problem

At 10,000 reads/s, a read took about 250 µs of server CPU, of which the lookup and its answer were under a tenth. The rest was wake-ups and system calls: each read ran alone,
and confirmed its leader with a frame to two followers and back. Only batches of messages started the [intake tick](intake-tick.md).

## Options

| Option | Verdict |
|---|---|
| A lease instead of the confirmation | Rejected on paper. A read would then depend on clocks |
| Count reads as batches | Rejected on paper. A read would wait 10 ms on average, 14 times its latency, and clients that await each answer would get a tick from 500 KB/s on |
| **A tick of 4 ms, only for an open-loop load** (`CallTick`) | Chosen |

A consumer reads all its partitions at one moment, which already shares turns. So the tick counts the slots of 0.5 ms that have a call, and not the calls.
[`OpenLoopDetector`](light-load.md) withdraws it from clients that await each answer.

## Gain

Three nodes and the client on 8 CPUs, with 20,000 keys and 10,000 reads/s, one run each. The JIT compiler's CPU is left out.

| Path | Server µs before | After | p50 before | After |
|---|---|---|---|---|
| Java client | 242 | 84 | 0.7 ms | 3.0 ms |
| HTTP | 457 | 329 | 1.2 ms | 3.4 ms |

Over HTTP, the rest is the gateway's hand-offs between the network thread, a virtual thread and its client's thread.

## Cost

From about 1,000 calls a second on a node, all its clients' frames wait 2 ms more on average, unless batches have a longer tick anyway. Frequent callers that await each answer meet a trial
of up to half a second, at intervals that double to a minute. `IntakeTickTest` holds them to 95% of their rate.
