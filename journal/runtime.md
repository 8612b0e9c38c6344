# The node's runtime: loops, transport and processes

All figures here come from one 32-core VM that other work kept at a load average of 12 to 80. They show directions, not limits.

## Spacing a loop's turns

A turn costs a WAL write and a frame per peer whatever its size, and each hand-off between threads costs a wake-up. A loop that starts a turn for
every task spends its time on those costs.

Measured with `pawl bench --workload zipf --keys 100000 --rate 300000 --duration 10s` on three nodes, alternating, JIT warm-up included:

| Rule | Server µs per message | Acknowledgement p50, ms |
|---|---|---|
| 1. Never wait | 30.9, 29.0, 20.9 | 5.3, 6.5, 12.0 |
| 2. Space turns by 16 times the last one's duration, up to 2 ms | 23.3, 27.1, 20.9 | 10.1, 8.8, 12.4 |
| 2, in a later series on a busier machine | 15.3, 18.3, 17.8 | 18.9, 10.5, 9.5 |
| 3. Space by 2 ms after a turn of 4 tasks or 0.5 ms, same series | 17.8, 16.6, 20.2 | 11.3, 11.7, 9.3 |

Spacing saved between nothing and a quarter of the CPU, for about 3 ms of median latency. The third pair shows no gain: with every core busy, the
scheduler already delays a loop, and batches grow by themselves.

Rule 2 was meant to leave an idle loop alone, on the guess that a lone request's turn takes under 25 µs. It takes longer, so each of a request's
turns waited: an idle catalog read took 3.7 ms. Rule 3 looks at the task count instead, since a lone request never brings more than three at once.
At 200 messages/s the median fell from 4.3 and 4.7 ms to 3.8 and 3.6 ms, and under load the two rules are within the noise. The catalog's loop never
waits, because its long turns are deployments, which do not batch.

## One connection per direction and node pair

Connections per loop would multiply sockets by the loop count and shrink each write. One shared bidirectional connection needs a tie-break when both
nodes connect at once. So each node opens its own connection to a peer when it first has a frame for it, and all loops' frames share it, tagged with a
loop index. A frame is copied once on each side.

One link with 64 KiB frames, both ends in one process, with one I/O thread each, one run per cell:

| JVM | Most MB/s | Cores at 300 MB/s |
|---|---|---|
| Default heap growth | 495 to 1,240 | 0.84 to 1.34 |
| The same with TLS (BoringSSL) | 1,164 | 0.55 |
| Transparent huge pages | 2,234 | 1.42 |
| Heap touched beforehand | 1,693 | 0.65 |
| The same with Netty's pooled allocator | 2,420 | 0.47 |

The guess was that TLS would be the cost; it was lost in the noise. The spread between a growing heap and one that was touched beforehand points at page
faults instead. Nodes use huge pages and the pooled allocator. They do not touch the heap beforehand, because that would commit the whole budget at
each start and slow a restart.

## Backpressure without a call per frame

The node core does not say when it has consumed a frame. After each MiB that a connection submits, the transport sends a barrier task through every
loop, and it stops reading while eight barriers are outstanding. That costs one task per loop and MiB, and needs nothing from the core.

In the other direction, dropping single frames for a slow peer would leave gaps that look like a healthy link. The whole connection is closed instead,
and both nodes are told, so a lost frame is always followed by a disconnect.

## Authenticating peers

Client certificates would authenticate peers only where TLS is on, and a loopback cluster has none. An HMAC challenge over both greetings works in both
cases and leaves TLS one job. The connecting node proves itself first, so a stranger who connects gets no material for guessing the secret.

## A hundred nodes on one machine

With `memory-mib` below 1024 (serial collector, C1 only) `cluster up --nodes 100` took 18 s. Each idle node had 107 MiB resident, 32 threads and 50 MiB
of disk, and together they used 3.4 cores shortly after the start.

A process id in a file proves nothing after a reboot, so a node counts as running only if that process's command line ends with its configuration file.
The class path goes in the environment, because the JDK reads only the first page of a command line.
