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

## A node under the workload

Two guests were changed so that the mean is the specified one: `json_trips` takes 18,800 fuel, `json_geofence` 27,700, and the four 20,700. The figures above are from before that.

A `perf` profile of one node put **78% of its time in the sandbox**: 61% in the dispatch loop, 12% in calls and returns, and 5% in the callback's start with its prefetch. Mapping memory took 1%, and collections
about 2%. So the engine, the reset and the images were wrong guesses. The gap between 26 µs alone and 100 on a node had two causes:

- **C2 compiled the switch as a chain of comparisons** on nodes, from the switch's profile. Nodes now run with `-XX:-UseSwitchProfiling`.
- The 26 µs were a run's best round. With every core busy, the same callback's median is about 1.7 times that.

`pawl bench --workload json --keys 400000 --rate 350000 --warm-up 8s --duration 10s`, in alternating runs on a 32-core EPYC machine that ran nothing else. All were verified, and all were overloaded.
Overload overstates the CPU per message, most of all in the first row.

| Variant | Server µs per message | Messages/s |
|---|---|---|
| Before (89bff0e) | 243, 164, 147 | 76,000, 101,000, 125,000 |
| Without switch profiling | 95, 78, 78 | 159,000, 200,000, 249,000 |
| Also cheaper calls (255439c) | 76, 70, 67 | 268,000, 292,000, 278,000 |

**The target of 500,000/s is missed.** It needs about 40 µs on 21 loops. The cheaper calls copy arguments and clear locals in fixed groups, copy constants with one intrinsic, and skip two checks of the fuel.

These lost or gained nothing. Each ran in one JVM with the chosen code, in alternating rounds of 500 callbacks, with switch profiling on and other load on the machine:

| Variant | Time, relative to the chosen code |
|---|---|
| No test for `I32_ADD` before the switch | 1.05 to 1.14 |
| 13 pairs of words fused in place, instead of that test | 1.12 to 1.27 |
| 33 or 35 pairs | 1.07 to 1.18 |
| 40 pairs, triples and quadruples | 1.15 to 1.24 |
| The globals in a local variable | 1.03 to 1.07 |
| Constants copied in groups of eight | No difference |

The fused variants exceed 8,000 bytes, where HotSpot also stops inlining the loop's getters. C2 computes every case's next `pc` before the switch, and the disassembly shows up to eleven register moves per dispatch.

At d93feff2, `--keys 600000 --rate 500000 --warm-up 8s --duration 8s` had a goodput of 262,000, 256,000 and 244,000/s. One earlier run had 323,000/s at 77 µs, on another machine. They did not alternate,
so a regression is not ruled out; the interpreter's calls were restructured for the compiled tier between them.

## What is left

- A word takes about 28 machine instructions, of which 15 are dispatch. Fewer live values might let fusion pay: code off the heap would free two registers, but would lose huge pages.
- Inlining small functions would remove most calls, but changes fuel, so it needs a new execution level.
- [A compiled tier](compiled-tier.md) for the busiest modules made a whole message only 1.2 times cheaper, and was removed.
