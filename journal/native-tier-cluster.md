# The `tenants` workload on 32 cores, with the native tier

The target of issue 48 is 200,000 messages/s for 10 minutes at 100 µs of server CPU per message, within the latency limits. **The rate and the CPU time are both missed, and no run lasted 10 minutes.**
Build 72bd20e9 met the limits at 60,000/s, acknowledged 110,000/s at 184 to 193 µs, and had a backlog at 150,000/s. Release 0.2.0 took 2,930 to 3,197 µs, which is about 16 times as much.

## Method

One otherwise idle 32-core AMD EPYC VM with 128 GiB ran three nodes with default settings, and the client. The builds alternated, 0.2.0 (c4abcc23) first. Each run had a new cluster and a new seed. The client was 72bd20e9 in all runs.

```sh
pawl bench --workload tenants --tenants 3000 --duration 10s --json --keys 30000 --rate 5000 --warm-up 8s --launcher RELEASE/bin/pawl
pawl bench --workload tenants --tenants 3000 --duration 10s --json --keys 300000 --rate 150000 --warm-up 2s \
  --trial-rates 40000,40000,40000,60000,80000,110000
```

The rate of 40,000/s is repeated because binaries need about 45 s to warm up. All six runs verified every state and output: 38,892 instances on 0.2.0, and 388,853 on 72bd20e9. No message of a final rate was refused or left unsent.

What limits the comparison:

- The builds had different rates and key counts. 0.2.0 [cannot hold 7,000/s](tenants-workload.md#starting-figures), and its preload of 300,000 keys would take about 100 s. With 100,000 keys it had taken 2,896 to 3,107 µs, so the key count matters little there.
- Each rate has a single window of 10 s, and the key count is a fifth of the workload's default. Flushes and merges of a long run are not represented.
- The rates rise with time, so the effects of the warm-up and of larger batches cannot be separated after the third trial.

## Release 0.2.0, at 5,000 messages/s

| Run | Seed | Server µs per message | Acknowledgement p50, p99, ms | Output p99, ms | Disk bytes per message | Steal time: run, timed window | Limits met |
|---|---|---|---|---|---|---|---|
| 1 | 166119240237961 | 3,197 | 15, 47 | 64 | 13,415 | 0.5%, 0.3% | No |
| 2 | 166306658514991 | 2,930 | 15, 42 | 62 | 13,296 | 0.0%, 0.0% | No |
| 3 | 156966659822889 | 3,059 | 15, 52 | 68 | 13,878 | 0.0%, 0.0% | No |

All three acknowledged 5,000/s. Runs 1 and 2 met the window's limits, so a single tenant's p99 was above 50 ms.

## Build 72bd20e9

Each cell has runs 1, 2 and 3, with the seeds 59564260003830, 167969074140418 and 185839060057712. Their steal time over the whole run was 0.9%, 0.1% and 0.0%. Every trial acknowledged its offered rate.

| Offered per second | Server µs per message | Acknowledgement p50, ms | Acknowledgement p99, ms | Limits met |
|---|---|---|---|---|
| 40,000, first trial | 392, 315, 325 | 17, 18, 17 | **187**, 41, 41 | **No**, yes, yes |
| 40,000, second trial | 273, 244, 242 | 17, 17, 17 | 42, 41, 42 | Yes, yes, yes |
| 40,000, third trial | 238, 213, 214 | 17, 18, 17 | 39, 40, 39 | Yes, yes, yes |
| 60,000 | 219, 197, 206 | 19, 19, 19 | 46, 43, 44 | Yes, yes, yes |
| 80,000 | 201, 194, 189 | 21, 21, 20 | **52, 51**, 48 | **No, no, no** |
| 110,000 | 193, 189, 184 | 25, 24, 23 | **80, 72, 65** | **No, no, no** |
| 150,000, overloaded | 180, 175, 171 | 60, 37, 34 | **7,762, 5,452, 1,042** | **No, no, no** |

A trial does not print which limit it missed, so the cause in run 3 at 80,000/s is not known. The CPU time at 150,000/s is not comparable, because a backlog outlasted the timed part. The other figures of that rate:

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Goodput per second | 142,418 | 146,444 | 149,795 |
| Acknowledged per second, with the backlog's time | 115,828 | 133,818 | 147,960 |
| Output p99, ms | 8,380 | 4,485 | 1,145 |
| Stage p99, ms: queue, execution, commit, node | 197, 33, 106, 262 | 61, 27, 66, 123 | 49, 25, 66, 106 |
| Sync p99, ms | 10 | 8 | 7 |
| Disk bytes per message | 2,029 | 1,956 | 1,859 |
| Resident memory of the three nodes, GB | 16.4 | 16.9 | 17.1 |
| Client µs per message | 8.4 | 7.5 | 7.0 |
| Steal time in the window | 3.1% | 0.1% | 0.0% |

## What follows

- At 189 µs, 200,000 messages/s would need 38 cores. So the rate cannot be reached on this machine until the CPU time falls.
- The latency limits fail long before the CPU is used up: the nodes use about 16 cores at 80,000/s, and 21 at 110,000/s.
- A message has 1.3 callbacks, which take [about 40 to 65 µs each](native-tier.md#measurements) on one thread with 240 scripts. That explains less than half of 189 µs. These runs were not profiled, so the rest is not attributed.
- At 150,000/s the p99 is seconds, while the p50 stays under 61 ms and the nodes' own p99 under 263 ms. So a small share of the messages waited outside the nodes' timed stages.
  Backpressure on a few partitions, or retries at the largest tenant's [fuel quota](tenants-workload.md#the-default-fuel-quota), would both look like that. Neither was checked.

## Beside workerd

Build ab80372d on the same kind of VM, with 400 tenants: `bin/compare-workerd --rounds 1 --keys 8000 --pawl-rate 50000 --warm-up 30s --duration 15s --json`. All runs were verified, and Pawl met its limits.

| Run | Pawl µs | Pawl p99, ms | workerd µs | workerd messages/s | Ratio | Steal time |
|---|---|---|---|---|---|---|
| 1 | 172 | 41 | 385 | 14,142 | 2.24 | 2.4% |
| 2 | 190 | 41 | 443 | 11,923 | 2.34 | 1.3% |
| 3 | 159 | 38 | 428 | 12,487 | 2.69 | 0.3% |

workerd was cheaper than in [the first measurements](tenants-workload.md), so those do not serve for the ratio. In the runs between these, 0.2.0 took 4,967 µs (overloaded, with 20.7% steal time), 3,918 and 3,966 µs at 3,000/s.

## `json`

Build ab80372d: `pawl bench --workload json --keys 500000 --duration 10s --json --trial-rates 400000,600000,600000,800000 --rate 1000000 --warm-up 2s`. The runs alternated with 0.2.0, which took 93.8, 91.9 and 91.7 µs at 150,000/s.

| Offered per second | Server µs | p99, ms | Runs within the limits |
|---|---|---|---|
| 400,000, just after the preload | Overloaded | **8,208, 6,021, 5,939** | 0 |
| 600,000 | 20.9, 21.1, 20.2 | 42, 41, 41 | 3 |
| 600,000 again | 20.0, 20.2, 19.0 | 42, 41, 41 | 3 |
| 800,000 | 18.3, 19.6, 18.3 | 42, 44, 43 | 3 |
| 1,000,000, all acknowledged | 18.5, 19.2, 18.4 | 47, 51, 49 | **0** |

The first 13 to 15 s were overloaded, probably while 3,000 binaries were compiled. So the goal of meeting the limits within 10 s of a restart is in doubt; no restart was measured.
