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
