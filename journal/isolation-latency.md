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
