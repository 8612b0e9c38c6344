# The compiled tier

The [native tier](native-tier.md) has replaced this translator.

## Problem

The sandbox took 78% of a node's time on [`json`](json-guests.md), and more on scripts. A compiled tier was to be kept for tenants' binaries only if it made `json` twice as fast overall. It had to give
the interpreter's fuel, traps, call stacks and NaN bits, and it had to be suspendable, which a JVM stack is not.

## Design

| Question | Chosen | Not chosen |
|---|---|---|
| What is translated? | The register code, so fuel is the same count of words | The Wasm, which would need a second model of fusion |
| How much of it? | The words that 256 sampled callbacks ran: about a tenth of a Rust module. At most 24,000 instructions and 1 MiB of bytecode | Whole functions. QuickJS's bytecode loop would be four times the JVM's limit on a method |
| Suspension, and words that were not translated | An *exit*: each JVM frame saves its live registers and returns, and the interpreter continues from those frames. It enters translated code again at the next call | Continuations, which would not have covered untranslated words |
| The end of the fuel | Translated code checks only at backward jumps and calls, and stops short of the limit by the most that it can use between two checks. So the interpreter raises that trap, in the same function | A check in every block |
| The depth and size of the stack | One budget, passed as an argument, that is below both limits and bounds the thread's stack too | |
| The JIT compiler's warm-up | A new translation runs one callback in eight until it is measured to be faster | Switching at once: the JVM interprets it 12 times slower than Pawl interprets the original |

The specification suite and the comparisons with V8 run on both tiers. `TranslationTest` translates random subsets of the words, so that exits occur everywhere, and ends slices and fuel at random points.

## Measured

`SandboxBenchmark`, best round of one run on a loaded machine, in µs per callback:

| Guests | Interpreted | Translated |
|---|---|---|
| The four of `json` | 32 | 5.4 |
| 100 scripts, with QuickJS's own JSON functions | 163 | 33 |

Each of those runs took 10 s of C2's time, so a Rust module costs about 2 s on each node.

The cluster runs alternated on a 32-core EPYC machine that ran nothing else, with three nodes, 3,000 tenants and `--keys 200000`. All were verified and within the latency limits.

| `pawl bench` | Translated | Server µs per message, interpreted | With the tier | Gain |
|---|---|---|---|---|
| `--workload json --rate 200000 --warm-up 50s --duration 8s`, at 9c26c303 before a rebase | The first 32 modules to become busy, with up to 47% of the traffic | 86.7, 84.8, 83.6 | 71.5, 71.1, 70.1 | **1.2** |
| `--workload script --rate 100000 --duration 10s`, at a7cd2acd | The engine | 159.8, 159.3, 154.8 | 87.7, 85.2, 84.6 | **1.9** |

The warm-up of the second row was 20 s without the tier, and 35 s with it.

## Decision

**Binaries stay interpreted:** 9c26c303 has the tier for them, and cc89b657 removes it. More modules and a longer warm-up were not tried, and C2 may not have finished in those runs. But even if every translated
module were six times faster, a factor of 2 would need about 400 of them, by the tenants' sizes. That is a quarter of an hour of C2 on each node after every restart.

**The JavaScript engine keeps it, behind `compile-scripts`.** One translation serves every script, and no tenant supplies the code that is translated. It is off by default because the interpreter meets the target for scripts, is the
smaller sandbox, and has no warm-up.

Sharing a translation among functions with equal code would have covered all of `json`, whose 3,000 modules derive from four. It was not built, because real tenants' functions differ in their addresses and callees, so the gain would be the benchmark's alone.

## What went wrong

The first version was tried on one small rule. Seven varied scripts, the three detectors among them, showed these faults:

- **C2 gave up on the engine's bytecode loop**, at 50 KB, with "out of nodes", and C1 had already done so. The translation stayed slower and was never activated. Nodes now raise `MaxNodeLimit`.
- Only 1,026 of that loop's 1,409 sampled instructions fitted, because each exit saved about 30 registers. Exits now share their tails, and a trial build measures a method in place of an estimate.
- A sample ended after 65,536 words, so it missed the end of a longer callback.
- While the JVM still interpreted a candidate, **an endless loop's slice took 2.0 ms**, against 0.16 ms in Pawl's interpreter. A candidate now runs 12,000 words of a slice: 0.5 ms. Once compiled, the slice takes 0.09 ms.

That mix gained 1.5 to 2.9 times per script on one thread, after 50,000 callbacks of warm-up. A frame that has exited stays interpreted until it returns, which limits the gain of callbacks that are longer than a slice.
