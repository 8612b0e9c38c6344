# `tenants` on separate machines

## The question

On one machine, nodes share caches, a disk and a loopback device, so it cannot show two things:

1. Does the rate per core of `tenants` hold from 6 to 24 machines? The target is 85%. With `fleet`, release 0.1.0 kept 25% on sixty.
2. How long does a key stall when a whole zone is cut off under load? The target is 2 s.

The smallest clusters that answer this have 6 and 24 servers of 4 cores, in three zones.

## Method

Commit b25b94fc. Servers are VMs with 4 cores (AMD EPYC) and 16 GiB, with TLS, 240 partitions, `log-mib=2048` and `history-mib=1024`. Clients have 8 cores: one for 6 servers, and two for 24.
The network is a user-space tunnel on the VMs' own cores, and the hosts withheld up to 47% of a VM's time. Speeds differ between such VMs by up to twofold.
Each rate ran **once, for 20 s** after a warm-up of 10 s, in rising order on the same instances: 40,000 keys per server, of 3,000 tenants. Every run was verified.

```sh
pawl bench --data-dir fleet --workload tenants --narrow-streams --keys 960000 --trial-rates ... --duration 20s --warm-up 10s
```

## The rate per core

| Messages/s per server | 6 servers: p99 in ms | µs per message | Limits | 24 servers: p99 in ms | µs per message | Limits |
|---|---|---|---|---|---|---|
| 1,667 | 32 | 616 | Met | 38 | 490 | Met |
| 2,500 | 40 | 375 | Met | 44 | 312 | Missed |
| 3,333 | 40 | 320 | Met | 46 | 263 | Missed |
| 5,000 | 50 | 258 | Missed | 45 | 202 | Missed |
| 5,833 | | | | 43 | 184 | Missed |
| 6,667 | 40 | 228 | Met | 69 | 182 | Missed |
| 7,500 | | | | 59 | 170 | Missed |
| 8,333 | 44 | 217 | Missed | 52 | 164 | Missed |
| 10,000 | 153 | 208 | Missed | | | |

Both clusters acknowledged everything at every rate, and a message costs less CPU on 24 servers than on 6. **Within the limits, the target is missed:** 24 servers kept 25% of the rate per core, since from 2,500 on
some window or tenant exceeded a limit. Which one was not recorded. A narrow tenant depends on few machines, so one machine with stolen time is enough; that is a guess.
Judged by the p99 of all messages alone, 24 servers kept 70%.

## The loss of a zone

The eight servers of one zone were cut off, and stayed so through the verification. Nothing was lost or refused.

| Messages/s | The cut came | Longest stall | p99 of the next window |
|---|---|---|---|
| 160,000 | Near the end of the warm-up, so the stall may be longer | 4.8 s | 64 ms |
| 140,000 | At second 22 of 40 | 4.2 s | 89 ms |

**The target of 2 s is missed.** In the second run, all elections ended within one second of the first. But the commit stage's p99 on one node was 2.6 s, and the demotions of the silent voters ended 2.5 s after the first election. The cause was not traced.

## What a million messages a second need

At 164 µs they take 164 cores. With half of the CPU free after the loss of a zone, that is 492 cores, or 31 machines of 16. The mission's 60 would also hold its bursts of three times that rate, with all zones up.
This extrapolates fivefold in rate, and from 3,000 tenants. It says nothing about the latency limits, which these VMs did not hold.
