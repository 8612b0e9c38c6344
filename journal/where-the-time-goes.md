# Where the time goes

## The question

The main job is 2 million instances of 3,000 tenants, at 400,000 messages/s on 60 machines. On one machine a message costs 11 µs of CPU, and on sixty it cost 57.
One machine cannot say where the difference goes, what a message waits for there, or what gives way first when the rate rises. That needs the job's own size: 60 servers, with 8 clients so that the rate can rise.

## Method

Commit 674e3de8, before [every replica stored every input](inputs-as-history.md). All machines are VMs with 4 cores (AMD EPYC) and 16 GiB, in three zones, with TLS, 240 partitions, `log-mib=2560` and `history-mib=2560`.
A round trip takes 3.0 ms (p99 11 ms), through a user-space tunnel on the VM's own cores. Each figure is from **one run**, and speeds differ between such VMs by up to twofold.

```sh
pawl bench --data-dir fleet --client-count 8 --client-index N --coordinator HOST:7300 --workload fleet --rate 400000 --warm-up 60s --duration 60s
pawl bench ... --trial-rates 1600000,3200000,4800000 --rate 6400000 --warm-up 10s --duration 20s
```

Each server's `/proc` and `/metrics` were sampled every second. Both runs verified all 2 million instances, and nothing was refused.

## The table

Times are at half of the machines, at 90% and at the last; for messages, the median and the p99. Cores are the mean of the 60 servers over the phase, of 4.

| Phase | Half | 90% | Last | Limit, and how it is counted | Computing | Sending and kernel | Disk wait | Stolen | Idle | Waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Start a node, until it answers | 4.2 s | 6.8 s | 11.7 s | About 0.5 s, a JVM's start; estimated | Not sampled | | | | | | Not traced. The sampler began at 3 s |
| Form the cluster | | | 7.8 s | About 0.1 s, ten round trips; estimated | Not sampled | | | | | | One command, with no figure per node |
| Deploy 3,000 modules (8 clients) | 11.7 s | | 12.8 s | 5.2 s: the catalog's leader sends 1.03 GB at 200 MB/s | 0.58 | 0.31 | 0.24 | 0.31 | 2.64 | The catalog's leader, which sends each binary to 59 nodes; the others send 0.1 MB/s | That leader lost a quarter of its time to other guests |
| Create 2 million instances | 3.6 s | 3.6 s | 3.8 s | 0.2 s: 108 MB of state per disk, at an assumed 500 MB/s | 1.99 | 0.57 | 0.10 | 0.27 | 1.06 | Little. A message costs 240 µs here, probably in cold code | No tail at a resolution of 1 s |
| **A message, at 400,000/s** | **26 ms** | | **82 ms** | **7 ms**: two round trips and a sync of 1 ms | 0.45 | 0.57 | 0.14 | 0.55 | 2.22 | Batching delays, and the quorum; see below | Slower machines; see below |
| Read and check all instances | 5.9 s | | 6.0 s | 1.3 s: 2.16 GB into 8 clients at 200 MB/s | 0.77 | 0.46 | | 0.41 | 2.26 | The clients, which compute the model | The clients end together |
| Remove 3,000 tenants | | | 19.5 s | 0.3 s: 24 rounds of 128 changes, of four round trips each | 0.51 | 0.26 | | 0.34 | 2.77 | The catalog's leader, and its rounds with all partitions | Not traced |

"Computing" is the node's process. "Sending and kernel" is all other busy time, most of it the tunnel. The columns do not sum to 4, since the guest kernel's accounting loses ticks.

### A message

| Stage | Mean, ms | p99 at most, ms | Waits for |
|---|---|---|---|
| Queue at the leader | 7.4 | 33 | The intake tick, which batches on purpose. A node with little traffic has 0.2 |
| Callbacks | 0.4 | 2 | CPU |
| Commit | 8.1 | 66 | A round trip and a sync (median node: 5.9 and 1.0 ms) |
| Client and network: the rest of the median | About 10 | | A round trip, and the client's own batching |

**The limits are missed:** the windows' p99 were 65 to 97 ms, against 50. The median is 3.7 times its limit, and over half of it is deliberate batching. The tail is slower machines: of the acknowledgements that a node gave after over 50 ms, 48% came from two nodes,
which lost 29% and 55% of their time to other guests. Across nodes, latency correlates with sync time at 0.72, with steal time at 0.62, and with load at -0.19. The balancer had cut the worst node to a seventh of the median load, and those two only to 90% and 70%.

| CPU per message, µs | At 400,000/s | At 3.2 million/s | Floor |
|---|---|---|---|
| Event loops | 24.9 | 9.9 | 3.6, with the guest |
| Network thread | 21.6 | 3.9 | 0.5 |
| WAL | 10.5 | 1.3 | 0.3 |
| Store, control, JIT, collector | 7.5 | 1.2 | 0.3 |
| The sampler's own requests | 2.9 | 0.8 | |
| **Process** | **67** | **17** | **4.6** |

The floor is the estimate for one machine. The network and the WAL take almost the same CPU at eight times the rate (0.21 against 0.28 cores per node), so at the job's rate the cost is per wake-up, frame and sync: a node makes 305 syncs a second for 22 messages each.

## Pushing the rate

| Offered, million/s | Acknowledged | p50, p99, ms | µs | Cores of a node's process: mean, highest |
|---|---|---|---|---|
| 0.4 | 0.40 | 26, 82 | 67 | 0.45, 0.66 |
| 1.6 | 1.60 | 38, 142 | 25 | |
| 3.2 | 3.17 | 37, 208 | 17 | 0.91, 1.58 |
| 4.8 | 4.34 | 46, 6,468 | 15 | |
| 6.4 | 5.06 | 120, 8,040 | 14 | 1.24, 2.31 |

At 4.6 µs, 240 cores could take 52 million/s, and the network at 200 MB/s and 410 bytes per message 29 million/s. **What gives way at 5 million/s is three nodes**, while the median node has 1.4 idle cores and a queue of 6 ms.
Their queues were 430 to 1,590 ms. Two had lost 42% and 49% of their time, and the third had 1.25 times the median load. Leaders move every 15 s, and the 20 s saw only 7 handovers. At 6.4 million/s, half and 90% of the nodes were done at 31.6 s, and those last at 32.6 and 33.6 s.

## What failed

The first attempt timed out while deploying. Eight clients made 2,048 concurrent changes, the catalog's leader admits 128 of one caller and refuses the rest, and some calls were refused for 30 s on end while others passed.
The benchmark now keeps 128 in flight in total. The starvation remains: a refused call has no position in any queue.

## What stands in the way

| Measurement | Remedy |
|---|---|
| 42 of the 67 µs, and more in the loops, are fixed costs of small batches | Fewer peers per node for the same streams, and turns that visit only active partitions |
| 17 of the median's 26 ms are the tick, the client's batching and its round trip | The same: the tick only buys those costs back |
| Two or three slow machines make the tail, and cap the rate | Move leaders within seconds of a growing queue, not every 15 s |
| A deploy sends every binary to every node, from one | Binaries outside the catalog, on the nodes that need them |
