# Pinning threads on small machines

## Problem

On six 4-core VMs at 400,000 messages/s, a node's loops ran for 0.9 to 1.0 cores and waited 0.4 to 0.6 cores in the run queue, while the machine was half idle.
The kernel tends to run a woken thread on the CPU of the thread that woke it.

## Options

Three clusters of six servers ran `fleet` for 160 s each ([setup](separate-machines-2.md)). A script changed the threads' affinity every 10 s, in a rotating order. Each cell has
the acknowledgement p99 of four windows in ms, and then the share of sampled batches that spent over 32 ms on their node.

| | Cluster 1 | Cluster 2 | Cluster 3 |
|---|---|---|---|
| Not pinned | 56, 40, 39, 44; 1.1% | 61, 48, 50, 42; 2.3% | 53, 45, 51, 46; 1.9% |
| Only the loops, one CPU each | | | 44, 66, 45, 46; 1.3% |
| **Also the network and the WAL, on the fourth** | 37, 39, 41, 39; 0.3% | 50, 41, 39, 39; 0.9% | 42, 63, 41, 41; 1.2% |
| The same, with background threads in `SCHED_IDLE` | | | 40, 40, 41, 44; 0.5% |
| The same, with always three loop threads | | 45, 48, 41, 36; 0.9% | |
| The same, with a tick of 8 ms instead of 12 | 46, 36, 36, 37; 0.4% | | |
| Not pinned, with that tick | 45, 38, 43, 37; 0.7% | | |
| Not pinned, with always two loop threads | | 62, 46, 47, 42; 2.9% | |

The first window of the first row was also each run's first, which is usually slow. Without it, pinning takes about 4 ms off the p99, a third off the loops' waiting, and 3% off
the CPU time. `SCHED_IDLE` may add a little, but a saturated node would then never flush. The shorter tick gains 2 ms for 9% more CPU. Neither was kept.

## Design

A new thread inherits its creator's affinity, and loops start the store's threads on demand. So one thread visits `/proc/self/task` twice a second, instead of every thread
factory resetting the mask. It runs only if the node has all of its process's CPUs, and one more than it has loop threads. Larger machines were not measured, and are not pinned.
