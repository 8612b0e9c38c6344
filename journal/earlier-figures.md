# Figures of earlier releases

The manual describes only the present release. These measurements of 0.1.0 and of build b222fc28 were not repeated, and are kept here with their methods.

## The HTTP API

These are single verified runs of build b222fc28 or earlier, of `fleet` with 3,000 tenants, with three nodes and the load generator on one 32-core VM, without TLS. **None met the [latency limits](../docs/benchmarks.md#limits), and none lasted 10 minutes.**
The VM's host withheld about a third of the requested CPU time while the HTTP runs and the [command line's](../docs/benchmarks.md#the-command-line) took place, and less during the Java client's.
[Earlier runs of 20 s](http-gateway.md#results), without kills, mostly had a p99 under 50 ms.

| Path | Options of [`pawl bench`](../docs/benchmarks.md#the-http-api), besides `--workload fleet --set log-mib=2560 --set history-mib=1536` | Messages/s | p99, ms | Server µs per message | Simulated kills |
|---|---|---|---|---|---|
| The Java client, for comparison | `--rate 400000 --duration 20s --warm-up 15s` | 400,000 | 73 | 15 | |
| `POST /v1/messages`, and two HTTP workers | `http --rate 400000 --sequences --batch-size 200 --connections 240 --workers 2 --kill-interval 10s --duration 60s` | 400,000 | 1,044 | 25 | 1,920 |
| Single messages with 3,000 tokens, and 3,000 event streams | `http --keys 400000 --rate 20000 --sequences --tenant-tokens --batch-size 1 --connections 1200 --tenant-workers --kill-interval 120s --duration 20s` | 17,900 | 2,722 | 351 | 1,472 |

The highest rates for one stream are those of release 0.1.0: three nodes with 63 partitions and the load generator on one idle 32-core VM, without TLS, with 100,000 keys and 100-byte payloads. Each figure is the
median and range of three verified runs of [`pawl bench http --keys 100000`](../docs/benchmarks.md#the-http-api).

| Path | Options | Per second |
|---|---|---|
| Batches of 1,000 on 24 connections | `--duration 8s` | 1,266,000 messages (1,249,000 to 1,267,000) |
| Single messages on 120 connections | `--duration 8s --batch-size 1 --connections 120` | 22,100 messages (20,600 to 22,400) |
| One event stream, reading a backlog | `--duration 2s --connections 6 --emit-always` | 384,000 outputs (339,000 to 398,000) |

An event's `id` grows with the stream's [slices](../docs/slices.md), so a wider stream has fewer events per second. With an `Idempotency-Key`, a request
waits for two commits in turn. On the same connections, the rate is then about a quarter lower with batches of 1,000, and a third lower with batches of 100
([all runs](http.md#a-reused-idempotency-key)).

## Backups

`bin/bench-backup s3://backups/pawl --rate 400000` ran twice with build b222fc28 or earlier on one 32-core VM, with three nodes, the load and a SeaweedFS server. The cluster had 3,000 tenants and 2 million instances, or 2.3 GB,
and took 400,000 `fleet` messages/s during both backups. Release 0.2.0 also reads the files that a second backup shares, which was not measured.

| Step | Result |
|---|---|
| First backup | 26 and 29 s |
| Second backup, after nearly every instance had changed | 19 s in both runs, and 0.94 GB copied |
| Restore onto four nodes and 80 partitions, with its verification | 28 and 50 s |
| Acknowledgement p99 over 80 s | 37 and 46 ms. **One and two of eight windows exceeded 50 ms,** with 84 and 56 ms |

## Kafka connectors

In a checkout, `bin/bench-connectors` measures one source and one sink process between a real broker and three nodes, and verifies every state and output. By default it runs
[`fleet`](../docs/benchmarks.md) with 3,000 tenants, through 24 Kafka partitions that are keyed by vehicle. Everything ran on one 32-core VM, with one connector at a time ([all runs](kafka-connectors.md)).
The figures are of build b222fc28 or earlier. The current source polls more often and computes a checksum of each record, and **has not been measured**.

| Connector | Options | Result |
|---|---|---|
| Source, draining a backlog | `-Drecords=3000000 -Dkeys=200000` | 532,000 to 538,000 records/s in three runs of 6 s, including the process's start |
| Source, following a live topic, on a VM with a busy host | `-Drate=400000 -Drecords=12000000 -Dkeys=500000 -Dkills=3` | It followed the 387,000 records/s that were written for 31 s, with a **p99 of 1.8 s** from write to output. After each of three later kills, a node's live heap had 829, 831 and 835 MiB |
| Sink of release 0.1.0, with an output for every record | | 496,000 and 699,000 outputs/s |

## Storage

These figures are those of release 0.1.0. `StorageBenchmark`, in the `storage` module's tests, ran with 240 groups on a 32-core VM with ext4. Other work shared the machine.

| Arguments | Result |
|---|---|
| `DIR 300` | One append and sync: p50 0.29 to 0.43 ms. 1.0 to 1.2 million entries/s, 0.7 µs of CPU and 321 bytes each |
| | Opening the 3 GiB log takes 0.2 s, and reading all of it 7.8 s |
| `DIR 1500` | 480,000 entries/s (730 MB/s), 1.5 µs of CPU each |

`StateStoreBenchmark DIR 32 28 1000000` writes the rows of the `fleet` workload for a million instances, on the same shared VM. These are the ranges of
three runs. The [journal](state-store.md) compares them with RocksDB's.

| Phase | Result |
|---|---|
| Write 1 million rows/s | 0.84 to 0.96 µs of CPU per row with merges, write amplification 1.03, 1.8 GiB on disk for 1.1 GiB of rows |
| Reopen and load every instance | 0.8 to 1.4 s |
| Read random instances, mostly from the page cache | 186,000 to 393,000/s, 9 to 11 µs of CPU each |

## `pawl verify rollout`

With build b222fc28 or earlier on a 32-core AMD EPYC VM, seeds 1 and 2 each checked 12 million messages and replayed 1,000 instances, with no violation. **One of the two missed the limit on stalls.**

| Seed | Kills | Longest stall outside an outage | Longest in one | From the trapping version's deploy to its stop |
|---|---|---|---|---|
| 1 | 5 | **319 ms** | 865 ms | 455 ms, with 249 dead letters |
| 2 | 6 | 172 ms | 582 ms | 431 ms, with 375 dead letters |

## `pawl verify soak`

**The soak does not meet its limit on latency.** With build b222fc28 or earlier and `--duration 60s --seed 2` on a 32-core AMD EPYC VM, the honest tenant's p50 rose from 2.7 to 108 ms, and its p99 from 7.4 to 1,850 ms.
A run of 30 minutes, on a busy machine and one 12 GiB volume for all three nodes, passed every other check, with at most 995 MiB resident.

## `pawl bench`, with 0.2.0 and before

Each row has three runs of `pawl bench --workload zipf --keys 1000000 --rate RATE --warm-up 15s --duration 15s`. The two builds alternated.

| Build | Offered, million/s | Acknowledged, million/s | Server µs per message | Acknowledgement p99, ms |
|---|---|---|---|---|
| 0.2.0 | 3 | 3.00, 3.00, 3.00 | 4.03, 3.60, 3.61 | 49, 40, 39; the first had a window over 50 |
| b222fc28 | 3 | **2.66**, 3.00, 3.00 | 4.14, 3.31, 3.15 | **10,887** with a slow disk, 39, 43 |
| 0.2.0 | 4.5 | **3.42, 4.38, 3.84** | 4.43, 3.75, 4.01 | **3,834, 3,688, 6,308** |
| b222fc28 | 4.5 | **2.95**, 4.50, 4.50 | 3.97, 3.21, 3.13 | **7,483** with a slow disk, **84, 80** |

Release 0.3.0 stores inputs on all three replicas. It needs about the same CPU as 0.2.0, and writes a fifth to a third more bytes, which [raises its p99](cost-of-the-fixes.md#speed) where nodes share a disk.

**All further figures of this section are of build b222fc28 or earlier.**

[Benchmarks](../docs/benchmarks.md) defines the workloads, figures and latency limits. Every run verified all states and outputs.
[The journal](measurements-4.md) has the runs on one machine, each with its commit.

### One machine

A 32-core AMD EPYC VM runs three nodes with 63 partitions, and the client. Its host is shared, and VMs differ: some disks take 1.9 GB/s, and others fall to 0.6 GB/s after a few seconds,
which limits `zipf` to about 2 million messages/s. **These runs last two minutes at most,** so their rates are not shown to hold for 10 minutes.

#### Kafka Streams

`bin/compare-kafka-streams --systems pawl,pawl_all_partitions,fastest --pawl-rate 4500000 --warm-up 20s --duration 20s`, in three rounds on one VM:

| System | Million messages/s | Server µs per message | Disk bytes per message | Acknowledgement p99, ms | Output p99, ms |
|---|---|---|---|---|---|
| Pawl | 4.50, 4.50, 4.50 | 3.41, 3.09, 2.99 | 352 | **59**, 41, 41 | 90, 74, 74 |
| Pawl, every producer to every partition | 4.50, 4.50, 4.50 | 3.27, 3.25, 3.13 | 356 | **51, 1,071**, 48; each had a window over 50 | 79, **1,118**, 80 |
| Kafka Streams, no fsync, saturated | 2.85, 3.02, 3.26 | 7.00, 5.87, 5.85 | 484 | | 1,935, 1,874, 1,584 |

Kafka Streams is tuned for throughput, commits once a second, and runs a plain Java handler. Its output p99 is 1.4 s at half load. With fsync it acknowledged 1.7 to 2.0 million messages/s, in earlier runs on another VM.

#### Other loads

Each row is one run, unless it lists several.

| Arguments of `pawl bench` | Result | Server µs per message | Goal |
|---|---|---|---|
| `--rate 400000` | p99 33 ms. **6.8 GiB** resident per node | **10.8** | 10 µs, 6 GiB |
| `--rate 2000000`, a trial of 9 s | All acknowledged, with a p99 of **81 ms** | **11.4** | 50 ms, 6 µs |
| `--workload zipf`, trials of 7 s at 5,000,000/s on three VMs | p99 from 44 ms to **1.5 s** | 3.1 to 3.7 | |
| The same, offered 8,000,000/s | 4.5 million/s acknowledged. Offered 11,000,000/s on a VM with 12% steal time, **3.8 million/s** | 3.7, 4.5 | 90% of the maximum |
| `--workload zipf --rate 2500000`, on a file system in memory that is frozen for 30 s | Nothing refused. The backlog was 88% drained when the run ended, 42 s later | 3.9 | Drained in 60 s |
| `--workload json --keys 600000 --rate 500000 --warm-up 8s --duration 8s` | **Goodput 262,000, 256,000 and 244,000/s**, with 1 to 5% steal time | | 500,000/s |
| Instead, `bench/measure-cli.sh 4000000`: `send` to one Rust guest | 2 million rows in 8.9, 8.5 and 8.5 s | **75, 71, 70**, and **41** in one run on another machine | 30 µs |
| `--keys 20000 --rate 1000` | p50 0.98 ms | | p50 2 ms |
| `--rate 400000 --fault kill` | Longest stall **562 ms**; the window after the restart had a sync p99 of 197 ms. A restarted node needs about 11 s to vote again, and killing another in that time stalls keys for **seconds** | | 0.5 s |

`pawl bench --workload rewrite --rate 100000 --duration 60s --warm-up 40s` writes 4,038 and **4,518** bytes per message with seeds 11 and 12, against a goal of 4,500. Those runs shared their machine,
so **the goal of 200,000/s within the latency limits is not shown** ([journal](large-values.md)).

`burst`, a state larger than memory, and the faults `pause` and `slow-replica` are not in these runs. [The figures of 0.1.0](measurements-2.md) have them.

CPU per message falls as the rate rises, because each turn of an event loop has a fixed cost and starts with cold caches. An instance takes about 100 bytes per replica besides its key and state.

#### Fan-out and a hostile tenant

Three runs each, on one VM:

| Arguments of `pawl bench` | Acknowledgement p99, ms | Server µs per message | Goal |
|---|---|---|---|
| `--workload fanout --keys 600000 --rate 700000 --warm-up 25s --duration 20s` | 40, **7,242, 1,502** | 22, 29, 23 | 50 ms |
| `--keys 400000 --rate 400000 --warm-up 20s --duration 24s --fault hostile-tenant` | 36, 34, 33 before the fault, and 49, 44, 40 during it | 30, 30, 29, with the hostile tenant's | At most double |

**`fanout` met the limits in one run of three.** The other two began with a backlog from the warm-up, and acknowledged 970,000 and 780,000 messages/s while they drained it.

#### Pipelines, configuration and repair

Each figure is one run. [Benchmarks](../docs/benchmarks.md#rebuild-and-import) describes the script and `GuestBenchmark`, which here has one tenant with 500,000 instances.

| What runs | Result | Server µs per message | Goal |
|---|---|---|---|
| `pawl bench --workload pipeline --all-partitions --duration 40s` | 400,000 inputs/s, with a p99 of 88 ms to the second stage's output | 31 | 250 ms |
| `GuestBenchmark`, Rust for WASI at 100,000/s | Longest stall 82 and 94 ms while the configuration changes | 41, 41 | 250 ms |
| `GuestBenchmark`, Go at 30,000/s | 72 ms | 576 | 250 ms |
| `bench/measure-repair.sh` | 100,000 instances rebuilt in 9.7 and 10.1 s, and 1 million imported in 4.1 and 4.6 s. `fleet` stayed within its limits | | 60 s each |

#### Roofline

Per `zipf` message at 5 million messages/s, for all three replicas. The VM has no hardware counters. Pawl's figures are the threads' CPU times, and a profile divides those of the loops.

| Work | µs |
|---|---|
| Leader: the sandbox, its host calls and staging the delta | 0.7 |
| Leader: decoding, lookups, and logging the checkpoint | 0.65 |
| Two followers: decoding and applying | 0.3 |
| Loops: peers' frames, outputs, collecting flushes and wake-ups | 0.55 |
| Network threads | 0.35 |
| State store | 0.25 |
| WAL, collector and compiler | 0.3 |
| **Total, against an estimated floor of 0.85** | **3.1** |

| Limit | Bound |
|---|---|
| CPU | 32 cores at 3.1 µs, and 0.7 in the client: 8.4 million/s |
| Disk | 352 bytes against a floor of about 260, which is the input twice and the merged change three times: 2.8 million/s for each GB/s. These disks take about 2 GB/s, so **the disk is the first limit** |
| The busiest key | It has 6.5% of the messages, and its loop is about 70% busy at 5 million/s. In one cluster it was 95% busy, with a p99 of 300 to 400 ms |

### Separate machines

Servers and clients are VMs with 4 cores and 16 GiB. The servers are in three zones, with TLS, 240 partitions and 8 GiB data volumes. The round trip is 3 ms, through a tunnel that takes about 0.6 of each server's cores.
Processors differ between VMs, and **in most 10 s windows some server lost 10 to 55% of its time to other guests.** Every run verified all states and outputs, and nothing was refused.

```sh
pawl cluster init --output fleet --set log-mib=2560 --set history-mib=2560 --node HOST:7400@ZONE ...
pawl bench --data-dir fleet --client-count 2 --client-index N --coordinator HOST:7300 ARGUMENTS    # on each client
```

The load is `fleet` at 400,000 messages/s on 2 million instances, unless a row says otherwise. Each figure is one run.

#### Rate and cost

| Machines | Arguments | Acknowledgement p50 / p99 | 10 s windows within the [limits](../docs/benchmarks.md#limits) | Server CPU per message |
|---|---|---|---|---|
| 6 | `--warm-up 30s --duration 10m`; one server loses power at second 93, and stays off | 25 / 57 ms | **47 of the 59** outside the fault | 14 µs on the five others |
| 60 | `--warm-up 50s --duration 60s`, from four clients | 26 / 69 ms | **1 of 6** | **57 µs**; the goal is 40 |

**Five machines carry that load, but not within the limits in every window.** In each of the eight windows with a p99 above 53 ms, a server lost at least 32% of its time to other guests.
Among sixty, one lost at least 39% in every window.

#### Faults

On six machines. A stall is the longest acknowledgement latency of any message; with no fault, it is 60 to 240 ms in most windows.

| Fault | Longest stall | Goal |
|---|---|---|
| One loses power, and stays off | 1.3 s, and 136 ms while its replicas are rebuilt | 2 s |
| One is paused for 20 s while it leads about 330,000 instances, and then wakes | 1.3 s in two runs, and under 180 ms when it wakes | 2 s |
| A rolling restart, each node as soon as the previous one is ready | **408 and 433 ms** in two runs. All six take 100 to 120 s | 250 ms |
| `node add` of six more, and then `node remove` of those | **309 ms** in the 65 s of growing, and 238 ms in the 45 s of shrinking | 250 ms |
| A start at the highest rate, in 12 runs | No leader was lost, but **36 to 147 handed over** because their node stalled | No leader change |
| One is destroyed, and 10 s later another is killed and restarted; 100,000 messages/s | No operator needed. The 60 partitions on both stalled for 10 s | |
| Power loss of all, and one stays off; 100,000 messages/s | The 120 partitions that are not on it resume within 15 s, and the others wait for `proceed-without` | |

The journal has [these runs](separate-machines-2.md) and the [rolling restarts](rolling-restart.md). The highest rate by machine count, 4 million messages/s on sixty machines, and 300 processes were
[measured only with release 0.1.0](scale-out.md#summary-of-release-010).

## The command line

`bench/measure-cli.sh` gave these. These are single runs of build b222fc28 or earlier, none on an idle machine:

| Step | Result | Goal | 32-core machine |
|---|---|---|---|
| `send` of 10 million rows | **22 s** for CSV, **18 s** for JSON Lines | 8 s | A VM whose host withheld a third of the requested CPU time |
| `tenant list` | 0.6 s | | The same |
| `dead-letter resubmit --all` | 5.4 s | | Shared with other work |
