# The latency targets of isolation, measured

The [memory accounts](memory-accounts.md), [event streams](event-streams.md) and [suspension slots](suspension-slots.md) had been tried only on a saturated machine.
These runs are from 32-core AMD EPYC VMs without other work. Commits alternated, three runs each, on fresh nodes with cold JIT compilers, and every run is listed.
"Before" is main just before the commit "Pace the starts of event streams", and "paced" has that change.

| Target | Result |
|---|---|
| The honest tenant's p99 at most doubles in the soak | **Missed:** it rises 36 to 56 times, against 40 to 75 in 0.2.0. Not fixed |
| 10,000 idle event streams stall no other tenant for over 250 ms | **Missed,** though pacing helps: 5 of 9 paced runs were within it, and none of 12 before |
| `availability/08` exits with 0 on three CPUs | **Met** in 9 of 9 runs |

To save time, the clusters of one run shared the VM, on disjoint CPUs, in series A to C. The soak had 18 CPUs and the disk, and the streams' clusters beside it were on tmpfs.

## The soak (X6)

`pawl verify soak --tenants 100 --seed 2 --duration 20s`; the target's 10 minutes were not run. Main has 28 abuses and c4abcc23 has 14, so their loads differ.
No run had a violation other than the latency. Times are in ms.

| Series | Commit | p99 alone | p99 beside the hostile tenants | p50 beside them | Longest safepoint |
|---|---|---|---|---|---|
| A | c4abcc23 | 13.6, 9.3, 11.1 | 1,016, 459, 445 | 77, 76, 75 | 110, 44, 41 |
| A | Main | 11.4, 12.9, 13.0 | 635, 459, 615 | 111, 92, 117 | 194, 217, 209 |
| B | Main, tmpfs | 11.5 | 1,016 | 92 | 213 |
| B | Main, `--memory-mib 8192` | 12.3 | 690 | 144 | 113 |
| B | Main, both | 11.8 | 1,331 | 133 | 61 |

The VM waited 33 CPU seconds for its host in the fourth row, and at most 7 in the others. The ratios at the top are from series A; those of B are 56 to 113.

**What the honest tenant waits for.** The figures are from `/metrics`, `-Xlog:safepoint` and `/proc`, for main in series A. The stage histograms sample all tenants' batches, and their buckets are powers of two.

| Suspect | Evidence | Verdict |
|---|---|---|
| Callbacks | `execution`: p50 1 to 4 ms, p99 33 to 66 ms | Small |
| Intake | `queue`: p50 4 to 16 ms, p99 262 to 524 ms | As large as the honest p99 |
| Commits | `commit`: p50 66 to 131 ms | As large as the honest p50 |
| The disk | 60 to 85 MB/s of WAL and 130 to 290 MB/s of runs in all; a sync takes about 3 ms | Not the cause: tmpfs gains nothing |
| Collections | Each node is at a safepoint for 22 to 42% of the time, about 20 times a second, and a commit needs two nodes | Large. With 8 GiB it is still about a quarter |
| Full collections | In series B at 1 GiB, each node's longest pause was a full one, of 168 to 194 ms, from 680 to about 460 MB | Probably new, since c4abcc23 had no pause that long. They end with 8 GiB, but the p99 stays |
| The JIT compiler | C2 uses 2 to 3.7 of the 18 CPUs throughout | A run of 20 s is all warm-up, so a long one may be better |

**By abuse.** Four tenants, about an abuse's share of 100, performed one abuse for 2.2 s, and were then removed. One cluster took all abuses in a shuffled order, for at most 85 s, so some have fewer than three figures.
The honest p99 alone was 12, 12 and 14 ms.

| Abuses | The honest p99 in each run, ms |
|---|---|
| `CONSUMERS`; `UNREAD_EVENT_STREAMS`; `LARGE_STATES` | 89, 105; 58, 89, 121; 102, 65, 63 |
| `IDLE_EVENT_STREAMS`; `IDLE_HTTP_CONNECTIONS`; `STALLED_HTTP_BODIES`; `IDLE_CONNECTIONS` | 30, 87; 20, 49, 74; 63, 15; 37, 37, 8 |
| `SEQUENCES`; `EMPTY_OUTPUTS`; `LARGE_OUTPUTS`; `TIMERS`; `LARGE_MEMORIES` | 32, 55, 42; 34, 32, 54; 41, 28, 42; 36, 30; 30, 24, 40 |
| `OPEN_CALLS`; `LARGE_CONFIGURATIONS`; `REPLAYS`; `LARGE_MESSAGES`; `FORWARDS` | 29, 31; 23, 32, 30; 18, 29, 29; 23, 22, 28; 22, 21, 26 |
| `TRAPS`; `UNREAD_HTTP_RESPONSES`; `SOURCES`; `GROWING_UPGRADES`; `ENDLESS_LOOPS`; `LOG_LINES` | 25, 23, 23; 22, 25; 17, 27, 21; 16, 24, 25; 16, 17, 23; 19, 18, 18 |
| `STREAMS`; `LARGE_MODULES`; `EVICTIONS`; `TOKENS`; `STALLED_FRAMES` | 20, 10, 13; 12, 15, 15; 12, 13, 16; 12, 9, 18; 10, 10, 12 |

The worst three move states and outputs of 64 KiB. But no abuse explains 500 ms, and over half of them missed the target in some run by themselves. The wrong guesses were the disk, the small heap and one dominant abuse.
The likely cause is the sum: the scheduler shares fuel, while `IntakeQueue`, the log and the collector serve all tenants in the order of arrival, and `CheckpointThrottle` acts only once a partition is congested.
That is inferred, since no histogram is per tenant. Intake by tenant, and a throttle that aims at a latency, would be a redesign, so nothing was changed.

### The honest tenant's own stages

The figures above are of all tenants' batches. In a temporary build, the nodes logged each honest batch's times, and the client each message's, on one clock. Three nodes of two cores and 1 GiB shared eight CPUs with the 100 hostile clients.
Other work loaded the machine's other CPUs (load average 60 to 140) and its disk. These are single runs, to find causes. This one is of the second 25 s, with a p50 of 65 ms and a p99 of 376 ms, against 12.5 ms alone.

| Mean, in ms | Total | Until the node has read it | Intake queue and callback | Commit | Until the client has the answer |
|---|---|---|---|---|---|
| The middle fifth | 65 | 7 | 13 | 41 | 4 |
| The slowest 2% | 386 | 46 | 197 | 127 | 15 |

No pool ever paused its connection. **The message waits for loops that are never idle:** by `schedstat` and the safepoint log, a node's partition loop ran for 39% of the time, was runnable without a CPU for 35%, and the node was at a safepoint for 23%.
A commit needs three turns of such loops, on two nodes. The I/O threads and the WAL's writer waited for a CPU three and five times as long as they ran. The hostile clients took 1.5 of the CPUs, and C2 still 1.1.

| Change, with the second half of a run of 30 s | p50 | p99 | Mean time in the node |
|---|---|---|---|
| None | 74, 122 | 627, 532 | 56, 131 |
| `CheckpointThrottle` always at its strongest | 66 | 301 | 48 |
| Compilers, merges, HTTP threads and the hostile clients at a nice value of 15 | 62 | 410 | 57 |
| Only the abuses of messages, by 60 tenants | 45 | 142 | 47 |
| Only those of connections, calls and deploys, by 40 tenants | 59 | 566 | 37 |
| All abuses, by 10 tenants | 10 | 89 | 14 |

The limit would be 10 to 40 ms in these runs. The throttle lowered the WAL's bytes by under a fifth, since one message may overshoot by megabytes. In the first 15 s, while the code is cold, loops also stall, and hand their partitions over, which gives p99s of 1 to 2.5 s.

**Why nothing was changed.** The hostile tenants send whenever they have an answer, so they take whatever CPU an optimization frees. Ordering the intake by tenant could remove at most the 197 ms, and leaves the commit. One collection of 10 to 25 ms already exceeds the limit,
so under 1% of the messages may meet one, on any of two nodes. That needs nodes that stay mostly idle: an admission control over bytes, calls, connections and deploys, which aims at about 10 ms. The [intake tick](intake-tick.md) aims at 34 ms, on purpose, for throughput.
So the target conflicts with the main benchmark unless tenants can be given priorities or loops of their own. X6 stays open.

### Long soaks, and a full volume

`pawl verify soak --tenants 100 --memory-mib 1536 --seed 3`, so with the native tier, on a tmpfs of 4 GiB. Other work shared its eight CPUs. Neither run had a violation other than the latency.

| Duration | Load average of the 32 CPUs | p99 alone, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| 10 minutes | 80 to 184 | 9.1 | 2,291 | 22,714 |
| 5 minutes | 34 to 164 | 3.5 | 2,494 | 39,551 |

A third run printed every 5 s. Its p50 was 0.17 to 0.55 s for 90 s, and then 3.4 s, with a p99 of 53 s, at about the time when the volume passed 3.4 GiB. So most of these figures probably come from the nearly full volume. What waits there was not traced.

An earlier attempt was killed for memory after four minutes, when ZGC had let the clients' heap grow to 25 GB. It is now at most 3 GiB, of which up to 1.6 were in use after a collection. That caused allocation stalls of up to 0.46 s, in 11 of 400 seconds,
so the clients need more heap, or processes of their own, before a run can show a p99 of 20 ms.

## Event streams

A copy of `availability/08` opened 10,000 streams of 30 tenants within 3 s, on 240 partitions. Each node had `core-count=2` and two CPUs of its own, and the clients two more. The figure is the other tenant's longest wait in the next 23 s, which include the closing.
Every run's states matched its acknowledgements.

| Series | Setup | Commit | Longest stall, s | Campaigns | Target |
|---|---|---|---|---|---|
| A | 3 nodes, tmpfs | c4abcc23 | 17.9, 8.1, 10.0 | 144, 0, 0 | Missed |
| A | | Before | 0.35, 0.49, 0.65 | 0, 0, 0 | Missed |
| B | 3 nodes of 3 GiB, tmpfs | Before | 0.61, 0.67, 0.93 | 152, 0, 0 | Missed |
| B | | Paced | 0.20, 0.15, 0.19 | 0, 0, 0 | Met, but with 9,675 streams |
| C | 4 nodes in 3 zones, disk | Before | 1.09, 0.72, 1.06 | 72 each | Missed |
| C | | Paced | 0.65, 1.52, 0.62 | 72 each | Missed |
| D | 4 nodes in 4 zones, disk, 10 s more of warm-up, alone on the VM | Before | 0.29, 0.60, 0.47 | 0, 0, 0 | Missed |
| D | | Paced | 0.16, 0.11, 0.33 | 0, 0, 0 | Met in two runs of three |

Three nodes admit only about 9,680 streams, and answer the rest with 429. The first guess was memory, hence the 3 GiB; the limit is a sixth of the VM's 20,000 open files. Four nodes admit all.
Series C has two flaws. The VM waited 11 to 62 CPU seconds for its host in each run, against at most 0.1 in D. And exactly 72 campaigns in every run suggest that the balancer was still moving leaders between the uneven zones.
Its paced runs also shared the disk with `availability/08`. D removed all three at once, so it does not show which one mattered.

**Cause.** A start checks all 240 partitions, so 10,000 starts are 2.4 million checks, which ran as fast as both CPUs allowed, and queued on the same loop as messages. In a profile on a loaded machine, no method had over 3%
of the samples, and up to 24 MB survived each young collection, in pauses of up to 130 ms.

| Option | Verdict |
|---|---|
| Limit the starts or batches in progress | An unavailable partition would hold every slot. Not built |
| Pace the batches in `PartitionWatch` | Streams would hold their pages for longer, and pass the 5 s after which they start without a partition's cursor. Not built |
| Pace the starts, before the consumer exists | Chosen |

`StartPacer` allows 30,000 checks per second and core, the only rate tried, after a burst of 100 ms. Tenants take turns, so one tenant's thousands of starts delay another's by one. A client that has disconnected
uses no turn, or clients with short timeouts would keep the queue full. An idle stream also no longer creates a JSON generator every second; that was not measured by itself.

**Cost.** In series D, all streams were open within 5 s before, and just over 10 s with pacing. Requests with `follow=false` share the rate, 250 a second on two cores and 240 partitions. About 80 lines were added, and 75 of tests.
What remains falls mostly in the first three seconds, while the connections are accepted, and was not traced.

**Tests.** Each test of `StartPacerTest` failed with its planted bug: a rate that ignores the cores, no lock per tenant, and no check of the connection. `PacedStartsTest` fails if the endpoint omits the pacer.

### Priorities during the starts

Four nodes of 2,560 MiB had two CPUs each, which the clients shared, on a machine with a load average of 40 to 220. The longest stall is at 0.2 to 1.6 s, while the code is cold. Young collections took at most 23 ms. The pinned loop ran for a fifth of the first 4 s, and waited for its CPU for a third,
beside the HTTP port's threads and the JIT compilers.

| Option | Longest stall of a Java producer, s | Of an HTTP sender | Verdict |
|---|---|---|---|
| None | 0.15, 0.17, 0.37, 0.12, 0.12, 0.34, 0.30, 0.34 | 0.23 | Met in half of the runs |
| An I/O thread of its own for the HTTP port | 0.20, 0.15 | | No gain beside the 0.15 and 0.17 with which it alternated |
| `CpuPlan` lowers the priority of the HTTP port's threads and of C1 | 0.18, 0.13, 0.17, 0.16 | 0.31 | Not chosen: it moves the wait to tenants that send over HTTP |

The last option alternated with the last three runs of the first. The HTTP sender was in one run of each, so that cost is uncertain.

## `availability/08`

The script was unchanged, with its 7,200 streams, and all of its processes shared three CPUs, which were saturated. Its limit is 5 s.

| Series | Commit | Longest stall, s | Campaigns | Exit status |
|---|---|---|---|---|
| A, tmpfs | Before | 1.33, 1.56, 2.85 | 0, 0, 160 | 0, 0, 0 |
| B, tmpfs | Paced | 2.00, 2.22, 1.53 | 160, 0, 0 | 0, 0, 0 |
| C, disk | Paced | 2.14, 1.27, 2.05 | 0, 0, 160 | 0, 0, 0 |

Pacing gains nothing here: the nodes count on two cores each, and have under one.

## Runs on a saturated machine

These served to find causes. `availability/08` stalled for 5.8 s with 336 campaigns, and failed. The copy with 10,000 streams stalled for 0.77 s under the profiler. Soaks of 12 and 16 s went from a p99 of 28 to 745 ms, and from 23 to 2,966 ms.
All were before the pacing.
