# Scaling out

## Problem

Cost per message and failover time should stay flat from 3 to 60 machines, and the control plane should hold at 300 nodes. This lists each
bottleneck in the order that it appeared. Every figure is from **one run**, of 20 to 150 s unless stated, and it verified unless stated.

Servers have 4 cores and 16 GiB, in three zones; clients have 8 cores. All are VMs with TLS and a 2 ms round trip. Their traffic passes through a
single-threaded user-space tunnel, whose CPU is not in the servers' figures. Processors differ by up to a factor of 2, and some had 20% steal time.

```sh
pawl cluster init --output fleet --set log-mib=2560 --set history-mib=2560 --node HOST:7400@ZONE ...
pawl bench --data-dir fleet --keys 20000000 --trial-rates 1000000,2000000,3000000,4000000 --rate 5000000 --duration 20s \
  --client-count 8 --client-index N --coordinator HOST:7300
```

## 1. Forming 300 nodes took 69 s

About 54 s of it was `cluster init` asking one node after another for its status, each a cold TLS handshake. With 32 at a time, it takes 27 s.
Sixty nodes take 5 s.

## 2. A client with 300 addresses could not connect

It dialed all of them, and on a busy machine no handshake finished within the 5 s of `cluster status`. It now dials 8, and doubles that each second.

The command then still failed under load. The catalog's leader needs 1 s to poll if a node is down, the node that forwarded the request gave up after
1.5 s, and then it polled by itself: 300 handshakes on its only I/O thread. It now waits 2 s, and asks the other voters first, which have those
connections. That change has not run on 300 nodes.

## 3. Benchmark clients had to guess a start time

A preload of 20,000,000 keys took 16 to 30 s, a rate search was impossible, and result files had to be collected. Clients now exchange values through
client 0. A barrier in the cluster's catalog was rejected, because it would load what is being measured.

## 4. The clients' packet rate

On sixty machines the servers were half idle, yet p99 was 340 ms. Each client wrote a few messages at a time to 60 connections, which saturated its
tunnel: round trips to clients were 20 to 100 ms, and those between servers 2 to 10 ms. The [client](client.md) now lingers in proportion to the
connections that it writes to. The second commit also has other changes to the data path.

| Keys | Offered/s | df36547: p50, p99 in ms | Server µs | cbf1f56: p50, p99 in ms | Server µs |
|---|---|---|---|---|---|
| 2,000,000 | 400,000 | 50, 340 | 118 | 20, 57 | 119 |
| 20,000,000 | 1,000,000 | 82, 374 | 49 | 25, 486 (right after the preload) | 65 |
| | 2,000,000 | 81, 622 | 31 | 26, 63 | 30 |
| | 3,000,000 | 100, 1,012 | 26 | 28, 59 | 23 |
| | 4,000,000 | only 3,520,000/s | 20 | 34, 113 | 20 |
| | 5,000,000 | | | 41, 755 | 17 |

No row meets the 50 ms limit. At 5,000,000/s the machines used 2.2 to 3.1 of their 4 cores, so that is not their maximum.

## 5. A node's fixed cost is not flat per message (open)

| Cores of one of sixty nodes, cbf1f56 | Loops | I/O thread | WAL | State store | Kernel and tunnel |
|---|---|---|---|---|---|
| 6,700 messages/s | 0.28 | 0.30 | 0.12 | 0 | 1.35 |
| 83,000 messages/s | 0.78 | 0.27 | 0.08 | 0.1 to 0.8 | 1.2 |

A turn costs a frame per peer and an fsync, whatever its size, and a lightly loaded loop takes turns as often as it can. So CPU per message depends on the
load per node, not on the size of the cluster: six nodes at 67,000/s each had used [23 to 31 µs](separate-machines.md), and sixty use 20.
A minimum interval between turns would cut the fixed cost, at a price in latency. It was not tried.

## 6. Growing from 6 to 12 nodes, and shrinking again

At 200,000 messages/s with 2,000,000 instances. No run had a client error. The target is no stall over 250 ms, and **it is still missed**.

| Change | Longest stall, ms | Worst p99 of a window, ms | Shrinking takes |
|---|---|---|---|
| None: 16 moves per node, whole replica sets at once | 3,471; about 1,100 in a second run, not verified | 344 | 18 s |
| One replica at a time, 4 moves per node, new replicas last in leader preference | 459 | 198 | 31 s |
| Single steps, and `-XX:+AlwaysPreTouch` | 289 | 129 | 29 s |
| Single steps, and a young generation that may shrink to 48 MiB (not verified) | about 410 | | 31 s |
| Single steps with a pre-touched heap, but 2 moves per node (not kept) | 500 | 108 | 53 s |

The planner often replaced all three replicas of a partition, so the leader had to hand over to a replica that had just installed a snapshot, on a
node that was installing 15 more. 59 handovers timed out, and some of those cost an election. With single steps, none of 391 did.

What remained were young collections of 170 to 270 ms on the nodes that were loading instances. The guess was the 180 MB that survived each, but it was
the first touch of their destination pages, which is slow in these VMs: with a pre-touched heap the same pauses took at most 54 ms. That is not the
default, because a node then needs 6 to 11 s to start instead of 2, and holds its whole heap from the start. The last row shows that
single runs differ by more than the remaining gap: steady load alone had stalls of up to 290 ms without pre-touching.

`node remove` now takes several nodes. One at a time, replicas would move to nodes that are about to leave.

## 7. Three replicas again took 61 s

Five nodes in three zones, at 200,000 messages/s with 2,000,000 instances; the catalog's leader is killed and never returns. The other node of its zone
must take all 120 replicas, which took 29 s. The rest was waiting: 30 s of silence, and 2 s in case more nodes changed. The default is now 25 s, and a death
is planned at once. It then took **46 s**, of which 20 s was copying; the data path had changed in between too. The longest stall was 386 ms.

## 8. The delay per connection

Sixty machines, 2,000,000 keys, trials of 10 s in one run at 55c8b14. 125 µs is now the constant, which is 7.5 ms at sixty nodes.

| Linger per connection, µs | 250 | 125 | 60 | 30 |
|---|---|---|---|---|
| p50, p99 in ms at 400,000/s | 20, 41 | 17, 33 | 16, 101 | 18, 38 |
| At 2,000,000/s | 26, 48 | 24, 49 | 26, 63 | 29, 110 |

## 9. A cold follower fell behind its own log

A follower's durable log counts toward commits, so nothing bounded how far its state machine lagged. It read the store for one entry at a time, which takes
at least a turn, while the leader proposed an entry in every turn. A handover checked only the log. A follower now requests the instances of up to 256 later
entries, and reports how many it has left to apply; a handover needs 32 or fewer. [The fault checker's journal](fault-checker.md#damaged-files-and-long-pauses) has the runs.
The lag is still not bounded: a follower whose disk cannot keep up with the reads delays an unplanned failover.

## 10. Growing and shrinking, traced

The same load as in section 6, with timestamps on handovers, elections, long turns and slow batches. There were about 380 handovers per run, and no client error.

| Code | Longest stall, ms | Cause of the longest stalls |
|---|---|---|
| 55c8b14 | 658 | Not traced. No collection took 70 ms |
| 7cfc75b | 434 | Two handovers needed a second election. A cursor commit ignored the pause of intake, and an entry after `TimeoutNow` makes the third voter refuse the target |
| No entries during a handover, and catch-up at 16 MiB/s per loop instead of 128 (not kept) | 561 | A VM with up to 30% steal time. Also 410 ms on a new node that gained 20 partitions in 0.4 s, its first as a leader |
| 97af24e: leaders return after 5 to 10 s instead of all after 5 | 445 | A handover's timeout expired 14 ms after `TimeoutNow`, so intake resumed and the target lost |
| The same, with a warm-up of 50 s instead of 15 | 294 | Not traced |
| 188d2d7: the campaign has its own timeout; two runs | 413 and 418 | Not traced |

**The 250 ms target is still missed.** The traces also show every partition of one node, or of all nodes, waiting 180 to 270 ms at the same moment, with no long turn,
sync or collection on a server. That suggests TCP's minimum retransmission timeout of 200 ms, or a pause of the client's VM; neither was confirmed.

Spreading the returns also helped six machines with one powered off. Its zone's other node takes all 240 replicas, and the stall when leaders then moved fell from
2.1 s (55c8b14) to 0.8 s (97af24e). The power loss itself cost 1.4 s in both.

### Traced at the client too

Two more runs, after [a handover began to refuse whole frames](slow-replica.md#the-handover), had longest stalls of **496 and 514 ms**, on other VMs than the runs above. So that
change is not the remedy. The second run also logged each batch that took over 200 ms, and each of its refusals. It shows several causes, none of them fixed:

| While | Oldest batch, ms | What the traces show |
|---|---|---|
| Growing | 240 to 363 | A handover needs four syncs in a row, and nodes that copy snapshots had syncs of 60 to 210 ms. A new leader then took 100 to 230 ms for its first batch |
| Growing | 300 | A collection of 160 ms in the benchmark's own process, which delayed 47 partitions |
| Shrinking | 250 to 290 | A leaving node needed 70 to 110 ms to commit its last entries, and its `TimeoutNow` took 55 to 90 ms to arrive, with no slow sync or turn. It is probably queued behind snapshot chunks, which share the connection |
| Both | 221 to 253 | About 20 partitions of one node wait together, with no event on any server. The servers counted at most one retransmission timeout each, but 150 to 500 loss probes, which can also wait 200 ms. Unconfirmed |

No batch was older than 363 ms. The rest of a message's 514 ms was not traced; it may be the wait for the batches before it. In the first run, half of all handovers took under 80 ms.
The next things to try are a separate connection for snapshots, and delaying a handover until neither node is copying one.

## 11. Load curves

At 7cfc75b, with 333,000 instances per machine and trials of 20 s. Each cell is p99 in ms and server CPU per message in µs; a star marks a trial within all limits.
The process times in `/proc` agreed with the nodes' own figures to within 1%.

| Messages/s per machine | 3 machines | 6 | 15 | 30 | 60 |
|---|---|---|---|---|---|
| 16,700 | 31, 65 * | 31, 61 * | 37, 58 | 37, 53 * | 48, 51 |
| 33,300 | 33, 39 * | 83, 34 | 43, 31 | 45, 29 | 58, 28 |
| 50,000 | 74, 28 | 38, 26 * | 48, 24 | 50.2, 22 | 72, 21 |
| 66,700 | 35, 20 * | 47, 20 | 48, 19 | 58, 17 | 133, 17 |
| 83,300 | 37, 20 * | 51, 17 | 67, 17 | 68, 15 | 400, 15 |
| 100,000 | 57, 18 | 77, 16 | 103, 15 | 105, 13 | 220, 13 |
| 116,700 | 106, 16 | 149, 14 | 207, 13 | 799, 12 | 568, 12 |
| 133,300 | 149, 15 | 722, 13 | 1,148, 13 | | |
| 150,000 | 1,631, 13 | 1,829, 13 | | | |

Cost per message is flat, but the tail grows with the cluster. The likely reason is that a larger one includes a slower VM: at 116,700/s on 30 and 60 machines the median
stayed near 50 ms or below while some keys stalled for 12 to 15 s. The leader balancer counts bytes, so it does not relieve a slow processor. The limit for each tenant
failed several trials whose overall p99 was below 50 ms.

The faults in [the summary](#faults) ran at 7cfc75b, except the power loss of thirty machines (55c8b14), and one machine off and growing (188d2d7).
The 10 minutes at 4,000,000/s ran at 97af24e, and the other long runs at 188d2d7.

## 12. Six machines for ten minutes (open)

At 188d2d7 and 400,000/s, 21 of the first 23 windows met the limits, most with a p99 of 31 to 48 ms. From second 230, steal time rose from 0.1 to between 0.6 and 0.9 cores on
four of the VMs in turn, and p99 reached 644 ms before any fault. One machine was powered off at second 308. While its replicas were rebuilt, keys stalled for up to 15.9 s,
and no later window was below 80 ms. Every message was acknowledged and verified. No collection exceeded 81 ms, and no node logged a warning about a running peer. The
run was not traced or repeated, so the shares of the host and of the repair traffic are unknown. Repairs do not slow down when intake suffers.

Repeated at 3093b7a on new VMs, in three zones with TLS, `log-mib=2560` and `history-mib=2560`: `pawl bench --rate 400000 --warm-up 45s --duration 10m`. One machine was
cut off and powered off at second 120. **The five others carry the load, but the 50 ms limit is missed again**, in every window, also before the fault. Both runs verified.

| | One client machine | Two client machines |
|---|---|---|
| Acknowledged; refused; unsent | 236,273,143; 0; 3,726,857 | 240,000,001; 0; 0 |
| Acknowledgement p50, p99; output p99, in ms | 5,825, 17,433; 17,465 | 30, 134; 190 |
| p99 of the windows before the fault, ms | 1,976 to 11,788 | 67 to 193 |
| p99 of the fault's window and the next four, ms | 13,476 to 16,572 | 779, 86, 407, 438, 208 |
| p99 of the later windows, ms | 597 to 17,924 | 50.5 to 192 |
| Longest stall, ms | 17,990 | 1,573 at the fault; 804 during the repair |
| No partition moving any more | Within 64 s of the fault | Within 58 s of the fault |
| Server CPU per message, µs | 20.1 | 20.8 |
| Steal time of the servers, in 10 s samples | At most 8% on five, 16% on one | Means of 0.7, 2.6, 4.0, 4.2, 11 and, until its power loss, 16%; at most 23% |

The first run measured its generator. The benchmark uses one thread per 400,000 messages/s, and in a short repeat that thread used 98.5% of a core, while the backlog grew again.
With two clients, the threads used 82% and 61%. In the second run the servers were 59 to 71% busy on average, and no collection exceeded 27 ms.

To separate the host from the code, an earlier build and this one then ran once each on the same VMs, with two clients, no fault, and 30 s after a warm-up of 30 s. They are alike,
so the newer changes do not explain the miss. That steal time does is likely, but no run on a quiet host shows it.

| Build | p50, p99 in ms | Server µs | Highest steal time |
|---|---|---|---|
| d7f03c3 | 33, 122 | 22.6 | 17% |
| 3093b7a | 30, 110 | 22.9 | 14% |

Sixty machines at 400,000/s also varied: windows of 30 to 41 ms in one run, and 41 to 86 ms half an hour later on the same VMs, at a later commit. One VM failed in that
second run; the longest stall was 1.3 s.

## 300 processes

Ten 8-core machines, each a zone with 30 nodes (`core-count=1`, `memory-mib=768`, `log-mib=48`), 1,200 partitions, and three clients that ran
`pawl verify faults --rate 51000 --duration 15m --keys 60000`. The servers' CPUs were saturated. Faults came from outside: 15 kills, 14 pauses,
7 wiped disks, 4 partitions of a machine for 10 s, and two power losses of a machine, one for 60 s and one for good. One kill and one pause hit the
catalog's leader.

| | |
|---|---|
| Result | 45,899,955 messages, 92,991 reads, 9,301 resets, **no violation** |
| Formation | 27 s, after the processes had started in 10 to 15 s |
| Idle | 0.04 cores and 115 MiB per node |
| Sockets per node, two per peer | 30 to 38; 600 on the catalog's voters and on learners that had polled. After the faults, a median of 36 to 62: idle ones are never closed |
| Longest stall of a 10 s window | Median 0.96 s; 2.9 s when the machine was lost for good |
| Longest stall | **71 s** |

In the 71 s, a killed node restarted 5 s after a machine had lost power. Groups on both [waited for that machine](../docs/operations.md#failures),
and the checker's named sources need every partition, so all load stopped. Two stalls of 11 s also had a restart that overlapped a partition.

Not explained: a stall of 10 s while the catalog's leader was paused; 7.8 s at the start of the load; and a former leader of the catalog that kept running,
but whose reports did not arrive for 33 s, so that its replicas were moved. The catalog also lost a leader while it replaced 30 nodes.

The first of those did not recur on sixty machines, where pausing the catalog's leader for 15 s stalled keys for 1.4 s. One path in the code could explain it: a new
partition leader waits until its catalog is as new as the revision in its log, and a new catalog leader must first connect to every learner. That is unconfirmed.

## Partition count

240 stays the default. It divides evenly among 3, 4, 5, 6, 8, 10, 12, 15, 20, 30 and 60 nodes. On sixty, each node leads 4 partitions on its 3 partition
loops, and at 5,000,000 messages/s the loops of 59 nodes used 0.63 to 0.93 cores, so the load was even. No other count was measured on sixty machines.
Twice as many would halve the batches of every smaller cluster. [Operations](../docs/sizing.md#partitions) has the rule for larger ones.

## What breaks first at 1,000 nodes

An estimate, in the expected order. Only the planner's times are measured, on a busy machine, with 4,096 partitions.

| | Limit | Estimate | Remedy |
|---|---|---|---|
| 1 | The planner runs on the catalog's loop | 1.0 to 1.5 s per plan, against 0.1 s at 300 nodes. That exceeds the election timeout, so the leader is deposed, and the next one plans again | Plan in the background |
| 2 | A restarted replica waits for both other voters | Any restart that overlaps a failure of one of its 8 peers stalls a partition. This gave the longest stalls at 300 nodes, and such overlaps grow with the cluster | Evidence that the disk is current, such as a clean shutdown record |
| 3 | Deploys and named sources need every partition | With 1 node in 1,000 failing over at any time, they mostly wait; a deploy fails after 2 s | Open sources per partition, on demand |
| 4 | Balancing needs every node up | A suspect node suspends it, and one in 1,000 often is | Balance around suspect nodes |
| 5 | Every client writes to every node | At 125 µs per connection, linger reaches its 20 ms cap at 160 nodes. At 1,000, a producer makes 50,000 writes/s, or one per message | Producers that own key ranges, or relays |
| 6 | The catalog's leader serves every node | 2,000 sockets, 2,000 reports/s and 5,000 heartbeats/s. A 1 MiB module is 1 GiB to send, and every node compiles every module | Relay through voters; fetch modules on demand |
| 7 | 4,096 partitions and 1,000 nodes are the limits | 4 leaders per node, as on sixty machines now | Split partitions |

Data traffic itself stays flat, since a node has about 8 peers at any size.

## Summary of release 0.1.0

![Highest rate and server CPU per message, by machine count](scaling.svg)

Trials of 20 s, with 333,000 instances per machine: `--keys K --trial-rates R1,R2,... --duration 20s --warm-up 5s`.

| Machines | 3 | 6 | 15 | 30 | 60 |
|---|---|---|---|---|---|
| Highest messages/s within all [limits](../docs/benchmarks.md#limits) | 250,000 | 300,000 | None from 250,000 | 500,000 | None from 1,000,000 |
| Highest with an overall p99 of 50 ms | 250,000 | 400,000 | 1,000,000 | 1,000,000 | 1,000,000 |
| Highest with an overall p99 of 250 ms | 400,000 | 700,000 | 1,750,000 | 3,000,000 | 6,000,000 |
| That rate per core | 33,300 | 29,200 | 29,200 | 25,000 | 25,000 |
| Server CPU per message at that rate, µs | 14.5 | 14.1 | 13.4 | 13.4 | 13.2 |
| The same for the whole machine, from `/proc/stat` | 22 | 24 | 25 | 26 | 26 |

The rate per core on sixty machines is 86% of that on six at a p99 of 250 ms, but **only 25% at 50 ms** (the goal is 70%). Neither rate was held for
10 minutes. These runs were longer:

| Machines | Arguments | Acknowledgement p50 / p99 | 10 s windows within the limits | Server CPU per message |
|---|---|---|---|---|
| 60 | `--keys 20000000 --rate 4000000 --duration 10m --warm-up 40s` | 26 / 70 ms | **0 of 60**; median p99 57 ms | 16.6 µs; whole machine 36 |
| 60 | `--rate 400000 --duration 220s`, with four of the faults below | 17 / 37 ms | 21 of 22 | 119 µs; whole machine 326 |
| 60 | `--rate 400000 --duration 5m --warm-up 60s`; one VM failed | 18 / 68 ms | **5 of 30** | 120 µs; whole machine 318 |
| 6 | `--rate 400000 --duration 10m --warm-up 45s`, from two clients; one server powered off at second 120 | 30 / 134 ms | **0 of 60** | 20.8 µs |

**Six machines carry 400,000 messages/s with one off, but not within the limits.** Those VMs lost up to 23% of their time to other guests. The replicas of the lost
machine were rebuilt within 58 s.

### Faults

At 400,000 messages/s with 2 million instances, unless stated. Nothing was refused, lost or applied twice. On sixty machines the faulty node leads
about 33,000 instances, and `--faulty-node` measures the keys that have no replica on it.

| Machines | Fault | Result | Goal | Keys on other nodes: p99, longest stall |
|---|---|---|---|---|
| 60 | None | p99 30 to 41 ms | | 30 to 41 ms, 70 to 120 ms |
| 60 | One disk limited to 20 operations/s for 30 s | p99 44 ms at worst | At most double | 43 ms, 106 ms |
| 60 | A node paused for 20 s | Longest stall 1.1 s | 2 s | 31 ms, 75 ms |
| 60 | The same with cold followers (`instance-memory-mib=48`) | 1.2 s | 2 s | 40 ms, 131 ms |
| 60 | The catalog's leader paused for 15 s | 1.4 s | 2 s | |
| 60 | SIGKILL | 0.23 s | 0.5 s | 34 ms, 92 ms |
| 60 | `--workload burst` | Backlog drained in 3.1 s; p99 202 ms meanwhile | 45 s | |
| 30 | Power loss of all, at 1,200,000 messages/s with 4 million instances | Longest stall 22 s | 30 s | |
| 6 | Power loss of all | Healthy 12 s after the start; longest stall 29 s, backlog included | 30 s | |
| 6 | Power loss of one, which stays off | 1.4 to 1.6 s in three runs; **up to 16 s** in a fourth, on a busy host | 2 s | |
| 6, 12, 6 | `node add` and `node remove` of six nodes, at 200,000 messages/s | **Longest stall 413 and 418 ms** in two runs | 250 ms | |
