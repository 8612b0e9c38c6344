# The interpreter on Rust guests

## Problem

The interpreter was tuned on C guests of 860 fuel and 5 KiB of code. The four guests of the `json` workload are what tenants write:

| Guest | Input, state | Module | Fuel | Profiled for tuning |
|---|---|---|---|---|
| `json_trips` | Derived struct, `bincode` | 132 KB | 11,400 | Yes |
| `json_fuel` | Derived struct, `bincode` with a `VecDeque` | 158 KB | 11,300 | Yes |
| `json_speeding` | `serde_json::Value`, `bincode` | 111 KB | 24,900 | No |
| `json_geofence` | Derived struct, JSON | 150 KB | 14,200 | No |

The mean is 15,500 fuel, below the 20,000 that the workload aimed at, and the states are small, at 12 to 80 bytes.

A callback of the first two runs 4,500 words, of which 22% are `I32_ADD`. It makes about 95 calls, which copy 1,600 constants and take about 18% of the
profile's samples. It maps only 7 or 8 blocks, so **first touches and the reset do not matter**, which was a wrong guess. It runs about 400 cache lines of
code in 50 functions: the four guests took 21 µs on average alone, and 45 µs as 3,000 modules drawn uniformly.

## Options

`SandboxBenchmark json 0 2`, `json 0 600` and `fleet 0 3`, with a node's JIT options. Each figure is a run's best round, in µs per callback. The variants ran
at the same time on a 32-core EPYC virtual machine that had other load, so differences under 15% are not established. The 600 modules include the two guests
that were not profiled, and have only one run.

| Variant | `json`, 2 modules | `json`, 600 modules | `fleet`, 3 modules |
|---|---|---|---|
| Before | 15.2, 15.3, 15.9 | 31.3 | 0.94, 1.07 |
| Prefetch the words that a sampled callback ran | 15.3, 16.0, 16.8 | 26.8 | 1.03, 1.28 |
| **Also test for `I32_ADD` before the switch (chosen)** | 12.1, 12.6, 13.2 | 25.8 | 0.93, 1.06 |
| The 2 most frequent opcodes before the switch | 12.8, 14.0, 14.1 | 25.2 | 0.96, 1.01 |
| The 4 most frequent | 12.7, 13.6, 14.1 | 22.8 | 0.96, 1.12 |
| The 6 most frequent | 13.0, 13.6, 13.7 | 22.8 | 1.00, 1.01 |
| The chosen variant, with calls and returns inside the dispatch loop | 14.5, 15.8, 17.6 | 34.8 | 1.47, 1.56 |
| The same, with 4 opcodes before the switch | 13.5, 15.3, 16.9 | 30.8 | 1.42, 1.51 |

- **The sampled prefetch** lost on small modules (`sandbox.md`), where a callback runs most of the code anyway. Those are still read whole.
- **Calls inside the loop lost**, and slowed `fleet` by half. The likely cause is that a variable `frame` and the copy loops make C2 spill registers in every
  case; the disassembly was not read. The method also grew past the 8,000 bytes that HotSpot compiles, so all variants ran with `-XX:-DontCompileHugeMethods`.
- A `while` loop over consecutive additions, instead of one test, took 85 to 98 µs on 600 modules.
- Four opcodes before the switch may be better for many modules. That needs runs on a quiet machine.

Fuel is unchanged: 300 generated programs had the fuel and traps of release 0.1.0, and `FuelTest` pins that release's values.

## On a cluster

`pawl bench --workload json --keys 600000 --rate 300000 --duration 20s`, with 3,000 tenants and three nodes, in alternating runs on a 32-core EPYC machine
that ran nothing else. Every run was verified, and **every run was overloaded: the target of 500,000/s is missed.**

| Commit | Server µs per message | Messages/s |
|---|---|---|
| Before (665937f) | 134, 109, 107 | 150,000, 172,000, 181,000 |
| Both changes (9029767) | 123, 103, 96 | 165,000, 190,000, 194,000 |

Each pair gained 6 to 11% of CPU, but the ranges overlap. The first pair had 2% steal time.

## What is left

- **Profile a node under `json` first.** A message costs about 100 µs there, and its callback alone about 26.
- Fusing pairs of words in place would keep the fuel. The most frequent are `I32_ADD` followed by `I32_ADD` or `STORE_32` (11% of the words together), and
  `ADD_OFFSET` followed by `LOAD_8_U`, since Rust's tables lie above 1 MiB. The loop has about 250 bytes left for them.
- **A compiled tier is not built.** By calculation, the hottest 64 of the 3,000 tenants have 55% of the traffic. So even code that took no time would make the
  guests only 2.2 times faster, and a whole message less than that. Twice as fast overall needs hundreds of compiled modules on each node.
