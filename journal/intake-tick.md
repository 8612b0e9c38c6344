# The intake tick and shared loop threads

## Problem

`fleet` at 400,000 messages/s cost 23 µs a message, against 8 to 10 at its maximum rate. The loops, network threads and WAL writers of three nodes were
scheduled 92,000 times a second, and a wake-up costs about 32 µs in these VMs. [Spacing turns](turn-pacing.md) could not remove them: a message waits for four
turns, so each millisecond of spacing cost up to four.

## Design

- **Only client frames wait,** for a tick of up to 12 ms that all loops of a node share. Everything that follows from a tick (the WAL commit, the appends, their
  acknowledgements and the replies) is then batched too, and runs at once. While ticks find frames, an arrival wakes nobody.
- **The tick is in the node's core,** not in the thread that runs it, so the simulator runs it. Half of its processes use thresholds that its low rates reach.
- **Loops are no longer threads.** The loop count is the same on every node and fixed until a full restart, so it cannot follow the load. Instead, every 50 ms the
  loops are packed onto the fewest threads that stay 50 to 60% busy. A thread that is saturated for one sample hides its loops' demand, so all loops get their own
  thread at once, and are packed again as the averages fall.
- `StallMonitor` reads the CPU clock, a system call, at most every 5 ms instead of in every turn.

What should set the interval? These were reasoned about, and only the last was built:

| Signal | Objection |
|---|---|
| The loop's utilization | The tick halves it, so the rule works against itself; a node among sixty is never busy, and needs the tick most; work takes no time in the simulator |
| Bytes or frames a second | One client that sends 1,000 messages and awaits the answer looks like `fleet`, and a 12 ms tick would cut its throughput |
| **The lower of bytes a second and separate arrivals a second** | A tick slows such a client's arrivals, which shortens the tick again. Open-loop traffic keeps it long |

A shared queue of ready loops would balance itself, but puts one lock in every turn, and a lock holder that loses its CPU stops the node.

## Results

One 32-core VM, three nodes, one run each, before the WAL was paced and messages ran in chunks. Cores and wake-ups are sums of `/proc/PID/task/*/schedstat`.

```sh
pawl bench --rate 400000 --keys 500000 --warm-up 10s --duration 8s
```

| | µs per message | p50, p99 in ms | Loops: cores, wake-ups/s | Network | WAL writer |
|---|---|---|---|---|---|
| Spaced turns | 23.1 | 5.3, 9.1 | 6.21, 28,800 | 1.72, 40,500 | 0.92, 22,700 |
| The tick and shared threads | 10.7 | 12.3, 20.2 | 2.77, 3,900 | 0.71, 12,100 | 0.41, 7,000 |

## Stages

One batch in 17 is answered through a wrapper of its session that reads the clock, so neither the engine nor the wire format changed. In the second run the p99s
were 13.3 ms in the queue, 1.4 in execution, 7.2 in the commit and 18.4 on the node, of the 20.2 that the client saw. The client's linger, the network and the reply
are known only together, as that difference, and the local sync only from the WAL's own histogram.

## Misses

At 3433ef7, with all 2 million keys (`pawl bench --rate 400000 --warm-up 15s --duration 10s`, one run), a message cost **19.8 µs against the target of 10,** at a p99 of
25.6 ms. The loops used 6.4 cores in 11,400 wake-ups a second, so their own work is the cost. Since the runs above, the key count, the heap's mapping, the engine,
the WAL and replication have all changed. At 200 messages/s, with the JIT compiler still busy, p50 was 2.2 ms against the target of 2; the queue's p99 was 0.18 ms,
so the tick was 0. Why a little steal time cost so much was not traced.
