# Following the bottleneck of `tenants`

## Problem

On 32 cores, [`tenants`](native-tier-cluster.md) held its limits only at 60,000 messages/s, and over half of its 190 µs per message was not attributed. The goal is 200,000/s at 100 µs.

## Where the time goes

`perf` sampled three nodes on a busy Intel Xeon VM, with a map of the engine's machine code. They ran the profiled rules of 300 tenants at 25,000 messages/s and 171 µs, with the first two changes below.
Java's part is divided by async-profiler's stacks from a similar run. The 32-core AMD EPYC VM was not profiled; its event loops took 83% of the servers' CPU time.

| Work | Share | µs per message |
|---|---|---|
| The script engine's machine code | 28% | 48 |
| Rust and Go rules' machine code | 7% | 12 |
| Stubs: first touches 4.6%, prefetching the image 2.4% and the code 2.4%, clearing 2.2% | 12% | 20 |
| Java on the loops: followers' applying 5%, the leader's deltas and their application 5%, host calls 2%, warm-up in the interpreter 1%, and a flat rest for turns, replication and outputs | 28% | 48 |
| Compressing inputs | 3% | 5 |
| The loops' system calls and wake-ups | 4% | 7 |
| Network threads | 6% | 10 |
| WAL writers | 4% | 7 |
| The JIT compiler and the native tier's compiler, 45 s after the start | 5% | 9 |
| The collector, the store, the catalog and the rest | 3% | 5 |

**The floor.** A message has 1.3 callbacks. With the never-profiled rules, which take about 1.6 times as long, they need about 57 µs on one thread that does nothing else. Three replicas need about 10 µs for the deltas,
and the log and network about 10. So the present guests put the floor near 80 µs, on a core that has its caches to itself. A cluster's callback takes about 1.5 times as long as that thread's, since Java's work and other modules
evict its 160 KB of hot code and 150 KB of memory and shadow. **100 µs needs guests that touch less memory, not a faster node.**

## Changes

Timings of one thread are medians of the ratios of 120 to 300 alternating batches in one JVM, with a class loader for each variant. Two copies of one variant differ by up to 1.5%.

| Change | Its own gain |
|---|---|
| Spare bytes in instances | The collector's threads took 7.3% and 4.9% of the CPU in two profiles before, and about 0.5% in three after |
| A partition's last chunk counts toward the intake budget | Not measured by itself |
| Whole functions from a binary's second compilation | For 100 Rust modules with 2,000 callbacks each: 1,635 fallbacks instead of 4,525, 2.0 compilations per module instead of 3.7, and 52 µs per callback with the compiler instead of 63. It takes a third more memory for code |
| Prefetching the image while the last callback's blocks are cleared | 1 to 2% of a callback |
| Selections that use a comparison's flags, and chains of doubles in `xmm0` | 3.4, 3.8 and 3.0% of a callback; under 1% for Rust alone |
| Followers prefetch the usage counters of resized instances | Their applying fell from 4.7 to 4.0% of the CPU, in one pair of profiles with 1,200 tenants |
| Late answers shorten the tick to a quarter, not a half | On 8 cores with a fifth: p99 of 27, 36, 39 and 56 ms instead of 31, 48, 84 and 54 at 20,000 to 35,000/s, for the same CPU time. One pair of runs |

**Spare bytes.** An instance was one array of exactly its size. A JSON state changes its size with most messages, so each replica allocated a new array, which lived until the key's next message. The young collections
copied all of those. A state that changes its size now gets a sixteenth to spare, and keeps its array until it outgrows it or leaves three times that unused. Other states take no more memory.

**The intake budget** was checked only when a chunk of 64 messages was full. A tick brings a partition fewer of these messages, so one turn ran those of all of a loop's partitions before it proposed an entry or answered a peer.

| Tried, and not kept | Result |
|---|---|
| No prefetch of the engine's code after a binary has run | 2.5% slower |
| One check for all fields of a register instruction, and one branch less in the engine's dispatch | Within the noise. Mispredictions and cache misses bound the engine, not its instruction count |
| Whole functions from the first compilation | Only 518 fallbacks and 48 µs, but the first compilation takes twice as long, and all modules wait for theirs after a restart |

Not tried: grouping a turn's messages by module, since a partition gets about 25 messages of 3,900 modules in a tick; huge pages for all code, most of which loses them when a neighbor is freed; a denser shadow;
and building an edit delta straight from a rewritten state, which should save 2 to 3%.

The random modules of `TierFuzzTest` missed two of three faults that were planted in the fused instructions: a zero loaded with `xor` before the `cmov`, and a chain's intermediate result that is used again. Both now have a test.

## What limits the rate

A local cluster's node led 21 partitions on 9 loops. At 150,000/s the loops with three were 87 to 92% busy, and the others 72 to 75%. Neither the largest tenant's quota nor a hot key was the limit:
with a loop for each led partition, the busiest took 55% and most 35 to 38%. One run each of build 3edb52f3 on 32 cores, with 300,000 keys and trials of 9 s, all verified:

| Variant | Waited for the host's CPUs | p99 at 60,000, 80,000, 110,000 and 130,000/s, ms | Acknowledged of 150,000 and 180,000/s |
|---|---|---|---|
| 9 loops | 131 s | 80, 67, 181, 1,648 | 129,000, 123,000 |
| 21 loops | 87 s | 48, 57, 137, 605 | 139,000, 122,000 |
| 21 loops, and a tick down to a fifth | 8 s | 37, 39, 40, 127 | 150,000, 180,000 |

The host disturbed the first two, so the table does not separate the variants. The default stays at a loop for each core, since more loops cost memory, and their cost for light workloads was not measured.

## Restarts

With 3,000 tenants at 10,000 messages/s on 8 cores, a killed node cost its keys no window: the p99 was 36 ms before and 37 ms while it was down. **After its restart, three windows had a p99 of 10 to 24 s.**
Its replicas counted as warm after 5 s of loading modules, so it led again while one thread still had most of 3,900 modules to load. They now wait for up to 60 s. With over 8,192 modules that would not suffice,
so such a node keeps the 5 s, and its stalls.
At 8,000/s on 12 busy cores, the windows after a restart then had a p99 of 64, 39, 39, 38, 43 and 36 ms, against 44 to 82 ms before the kill and 160 ms in its window. Each is one run, and both were verified.

## The never-profiled rules, and fallbacks

`bench/measure-rules.sh` with 96 scripts or 60 Rust modules, on one thread of a busy machine. Each figure is the best of seven rounds of one run, in µs per callback, with the median in parentheses.

| Rules | 0.2.0's engine, interpreted | Interpreted | Native tier | Gain | Fallbacks |
|---|---|---|---|---|---|
| Scripts, profiled | 1,129 (1,487) | 422 (448) | 39 (49) | 29 | 0 of 105,768 |
| Scripts, never profiled | 1,794 (2,536) | 861 (909) | 63 (79) | 28 | 0 of 105,768 |
| Rust, profiled | | 176 (180) | 24 (29) | 7.4 | 0.9% |
| Rust, never profiled | | 157 (172) | 27 (46) | 5.8 | 1.3% |

The Rust modules ran only 1,750 callbacks each. Their 16 to 22 fallbacks are those before a further compilation, so the share falls as a module keeps running.

## Results on 32 cores

Build 69aa345e with default settings, on one AMD EPYC VM. [The manual](../docs/performance.md#scripts) has the figures, and all runs were verified. They did not alternate with 0.2.0, for lack of time, and no rate above 110,000/s was tried.

```sh
pawl bench --workload tenants --tenants 3000 --keys 300000 --duration 10s --warm-up 1s --trial-rates 30000,50000,70000,80000,90000 --rate 110000
pawl bench --workload tenants --tenants 3000 --keys 300000 --duration 10m --warm-up 45s --rate 80000
bin/compare-workerd --rounds 1 --keys 8000 --pawl-rate 70000 --warm-up 25s --duration 15s
pawl bench --workload json --keys 500000 --duration 10s --warm-up 1s --trial-rates 300000,600000,800000 --rate 1000000    # and script
```

The seeds of `tenants` were 270571071923210, 130828343187220, 279949707584865 and 247532442399482. Those runs waited for the host's CPUs for 26, 8, 5 and 225 s.

- At 110,000/s the p99 fell from 65 to 80 ms to 41 to 43 ms, and the CPU time from 184 to 193 µs to 167 to 182 µs. The earlier figures are from another VM. **The CPU time is still twice the floor.**
- Three trials at 80,000 and 90,000/s missed a limit with a p99 under 50 ms. A trial does not print which; a single tenant's p99 is likely, since the tick shortens only once batches are late.
- The slowest window of the long run had a commit p99 of 164 ms, with no steal time and a sync p99 of 7 ms. Its cause was not found.
- **`json` was worse than before:** 22 to 23 µs against 18 to 21, and outside the limits at every rate. Its last window had slow syncs and steal time. One run cannot tell those from a regression, such as one from compiling whole functions sooner.
- At 800,000/s, `json` and `script` had a p99 of 560 and 863 ms.

## Fuzzing

The generator and the comparison of `TierFuzzTest` ran 104.7 million cases with the fused instructions, in nine ranges of seeds from each of 1,000,000 to 9,000,000. Half used whole modules, and half the profiled words.
No result, trap or fuel differed. Two modules exceeded the compiler's limits.
