# The native tier

## Problem

Rules as tenants write them use about 700,000 fuel a callback in JavaScript and 120,000 in Rust. The interpreter took 900 µs for such a script, so a fleet's load needed hundreds of cores. The [JVM translator](compiled-tier.md) gained a
factor of two, only for the current script engine, and needed 50,000 callbacks to warm up. It is deleted (2,430 lines).

A prototype had shown that a small profile-guided x86-64 compiler gains a factor of 6 to 16. On 3,000 `json` modules it took 7.4 µs, against 15 µs and 3 to 7 s of compilation per module with Cranelift, 23 µs with no profile, 11.2 µs with no
prefetch, 8.6 µs with inlining and 8.8 µs with whole functions. Those figures are the prototype's, and were not repeated. It never freed code, kept pages writable and executable, lacked most host calls, and was trusted. The product has 6,600 lines in `x64`,
`graph`, `compiler`, `runner` and `tier`, besides the verifier.

## What changed so that the code can be proved

The contract in `docs/native-tier.md` was written before the compiler and the verifier, and the verifier was written from it alone.

| The prototype | Why that fails | Now |
|---|---|---|
| Kept a check's fact in a loop unless its base was defined before the last back edge | An inner loop can define it after that edge | A fact survives only if all definitions precede the header |
| Assumed that narrow arguments have a zero upper half | Needs types across calls | The prologue clears it |
| Folded added constants from -65,536 to 2^24 into offsets | A negative offset reaches the context speculatively. `table[exponent + 308]` with a negative index would always fall back | Only 0 to 1,023 |
| Branched on a table's bounds, and compared a type id | A mispredicted branch reads outside the table | A clamp without a branch, and one table per type, so that calls and switches are one sequence |
| Tested the fuel at returns of large functions | No simple rule | Every return tests it, with a tail jump to the stub |
| Any block inherited any uncharged fuel | A negative correction before a call lends fuel to the callee, and a recursion compounds it. The review of the contract found this | A block with a call inherits at most its shortest path's words |
| Left stale bytes in unmapped blocks | A speculative read finds another tenant's bytes | Each callback first zeroes the last one's blocks, for about 1.5% of a script's time. Blocks of zeros then need no copy |
| Called `memmove` | Leaves host addresses in registers | Own stubs up to 255 bytes, and Java above |

## Other decisions

**First touches.** At released levels, an access across two blocks pays for the second only if it is the first to touch its own. One check for several accesses changes that order. The prototype detected the ambiguous cases and fell back, which cost scripts 13%.
Level 3 charges only the block in which an access starts. Earlier levels get no check ahead of its access, so they need no detection and never fall back for it.

**Host calls** are written once. The prototype repeated some of them for off-heap memory. Instead, an exit points the interpreter's `Machine` at the argument slots, and mirrors each range that the call maps in the interpreter's array. That costs an extra copy, and
Java's whole part in a script's callback is about 3%. `NativeCodeTest` runs every import, so a new one cannot be forgotten.

**Images** are cached off the heap by the blocks that callbacks have touched, and Java copies the rest. So a script runs as machine code from its first callback, and 3,000 of them take 81 MiB.

**Slices and shares count time.** A slice of 125,000 fuel would suspend a realistic script five times, and a tenant's share of a turn was less than one such callback. Multiplying both by ten would let code that gains nothing, such as chains of divisions or cache
misses, hold the loop ten times longer. So a native slice is extended until it has lasted 0.6 ms, which is between a usual and the slowest interpreted one, and the scheduler is told the elapsed time in fuel. The default `fuel-per-second` rose tenfold, because one tenant could now reach it with 40% of a loop.
Counting the quota in time would have spared that change, but a quota would then depend on the node's tier.

**A crash** is attributed through `xmm15`, which holds the module's id while a guest runs and appears in the JVM's fatal error log. A mapped file with each loop's current module cannot tell a crash from `kill -9`, after which the busiest modules would be interpreted.

**Code is freed** with hazard pointers. A cleaner would wait for a collection of the old generation, a reference count would make all loops write one cache line for the engine, and an abandoned suspended callback would stop epochs forever.

**A difference** between the tiers is confirmed by a second comparison, because the host may change between slices, and one false alarm would retire an engine for all tenants.

**Logs** of an abandoned run are not withdrawn: the second run skips as many lines. Callers' fuel is charged late, so a callback that runs out of fuel may log a line that the interpreter alone would not reach.

**The simulator** only interprets, since the tier has threads and a clock. Its `SlicingRuntime` already ends slices anywhere, which is all that the engine sees of the tier besides restarts, and `CallbackRestartTest` covers those.

**Memory.** The tier was first on from a `memory-mib` of 1024, with each executor's 4.25 MiB uncharged. The soak test then found 1,075 MiB resident. It is now on from 1536, and charges them.

## Measurements

One thread on two reserved CPUs of a busy AMD EPYC VM, where identical runs differed by 15%. So the variants ran in one JVM, each with its own class loader, in 15 to 60 alternating batches. Each figure is the best, the median and the worst batch, in µs per callback, without the compiler's
time. The third script engine did not have its fast paths yet.

| Modules | Interpreter | Native tier | Gain | Fallbacks |
|---|---|---|---|---|
| 96 scripts | 778, 902, 985 | 58, 62, 71 | 14.5 | 0 |
| 96 scripts that were never profiled | 1,245, 1,476, 1,963 | 82, 90, 145 | 16.4 | 0 |
| 96 scripts on engine 2, with no checks ahead | | 60, 67, 97 | | 0 |
| 60 Rust rules | 161, 188, 578 | 25, 33, 46 | 5.7 | 4.8% of each module's first 750 callbacks |
| 60 Rust rules that were never profiled | 139, 190, 227 | 28, 36, 51 | 5.3 | 5.7% of those |
| 2 Go rules | 1,653, 1,735, 2,436 | 64, 68, 297 | 25 | 0.6% |
| 3,000 of `script` | 42, 47, 58 | 5.7, 6.3, 7.9 | 7.4 | 0 |
| 3,000 of `json` | 40, 48, 111 | 11.1, 12.9, 13.6 | 3.7 | 2.1% of each module's first 120 |

With the third engine's fast paths, 240 scripts take 41, 43 and 46 µs, and those that were never profiled 61, 65 and 70.

A binary's fallbacks are a cost of warming up: 16 for each further compilation, of which there are at most seven. The rows for binaries include them. One Rust module alone, with warm caches, took 13 µs.

| Change, by itself | Result |
|---|---|
| Prefetch instructions for the hot code and the image, against none | 1.06 for scripts, 1.13 for Rust |
| Loads instead of those instructions, most of which the processor dropped | A further 1.11 and 1.04. Kept |
| Storing an image's blocks in the order of first touch, and prefetching 3 or 8 ahead in the stub | 0.99 and 1.00. Not kept |
| A branch instead of a conditional move for a NaN result | 0.99. Not kept |
| A native slice of 0.6 ms instead of 0.2, and 0.4 ms for a message's modules together | One overloaded loop applied 303,000 and 259,000 messages in about 25 s, against 266,000 and 248,000, with half as many retries. Two pairs only. Kept |
| Compiling again after 2 fallbacks | 4.6 compilations per Rust module in 450 callbacks, against 3.1 in 750 with 16. Each takes 4 to 25 ms with the verifier, depending on how warm the JVM is |

Not built: prefetching the next message's module, and grouping a turn by tenant. They are the likely reason why `json` misses the prototype's 7.4 µs.

**The floor.** A script's 350,000 words in 62 µs are 0.18 ns each. Of the time, 69% is guest code and 17 to 20% the stubs, mostly the copying of blocks. Within guest code, shadow checks take about a fifth, with the mispredictions of first touches, and stack slots 8%.
Node takes 37 µs for similar scripts, so what is left is mostly fewer words, which is the engine's business. Untried: splitting live ranges, floating-point values in their own registers, a copy of the dispatch in each bytecode handler, and a denser shadow.

**A cluster** of three nodes on 32 cores, with 500,000 keys, one run of 20 s each, all verified:

| Workload | Result |
|---|---|
| `script`, 600,000/s | 23.5 µs of server CPU per message, p99 49 ms |
| `json`, 600,000/s | 24.3 µs, but one of two windows had a p99 of 2 s, while the compiler still took a tenth of the CPU. That led to the 16 fallbacks above |
| `tenants`, profiled rules, 150,000/s | Overloaded, with 73,000/s acknowledged. This was before the engine's fast paths, and the cause was not found |

A later profile of one overloaded loop with the fast paths showed about 125 µs per message: 52% machine code, 10% the interpreter for binaries that were still warming up, and a flat rest. It had no demotions and no rewound executions, which was the first guess.
A kill of one of three nodes under `tenants` verified. The time to recover with 3,000 modules was not measured.

## How the tests were seen to fail

| Planted fault | Caught by |
|---|---|
| Checks ahead at the released levels | `NativeCodeTest.firstTouchesAcrossBlocksHaveTheSameFuel` |
| That, and a block's overhang not cleared | `TierFuzzTest`, at seeds 14 and 52 |
| The overhang alone | `NativeCodeTest.callbackFindsNoByteOfThePreviousOne`. Its first version passed, because without a cached image Java overwrites every block |
| A restarted callback draws a new seed | `CallbackRestartTest` |
| Code is freed while a suspended callback holds it | `TieredRuntimeTest.suspendedCallbackKeepsCodeThatIsFreedMeanwhile` |

The specification suite found one real difference: the interpreter charges for multiple results in the caller, and the compiler did in the callee. No callback has results, so only the suite could see it.
On a real node, a SIGSEGV sent to a loop's thread in a guest left a log with the module's id, and the restarted node interpreted that module. One sent while the loop was in Java named no module.
