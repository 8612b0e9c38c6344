# The sandbox

## Problem

The server has about 4 µs of CPU for a message. A callback runs about 1,000 WebAssembly instructions, must start from its module's initial
state, and belongs to one of 3,000 modules. The target was 1.5 µs including the reset. **It is met while the module is in the cache (1.0 to
1.3 µs) and missed for 3,000 modules drawn uniformly (1.8 to 2.0 µs).**

## Design

- **Own parser and validator**, in one pass with compilation. Chicory's accepts some invalid modules, so its checks would have had to be written
  again anyway. `WorkBudget` keeps loading linear in the module's size.
- **Register code** of 8-byte words. Locals and constants are operands; comparisons fuse with branches and additions with memory accesses. The
  fleet guests' 990 instructions became 438 words before superinstructions. i32 values are sign-extended, so both widths share many opcodes.
- **Fuel is a horizon for the program counter.** A jump moves both by the same distance, so only taken jumps check it and no instruction counts
  it. A word costs 2 fuel: 850 for a fleet callback. The cost: fuel depends on the compiler, so a release that changes fusion can change the
  replay of a callback that was close to the limit.
- **Memory is initialised on first touch**, in 512-byte blocks, instead of being cleaned afterwards. A load pays one more check, but neither 17
  pages nor a large data image costs anything until it is touched, and the charge does not depend on what ran before.
- **The hot loop makes no calls.** Host calls, guest calls and first touches leave it and re-enter.

## Measurements

`SandboxBenchmark` in `bench`, on a 2.9 GHz AMD EPYC virtual machine, with transparent huge pages. Each figure is a run's best round in ns per
callback, for three alternating runs. Other builds loaded the machine: medians were 10 to 65% higher, identical code varied by 35%, and smaller
differences are not established.

| Dispatch loop, 3 modules | ns |
|---|---|
| Operand values loaded before the switch (two runs, no huge pages) | 7,314, 7,736 |
| Values loaded in each case; 13-bit fields decoded before the switch | 1,481, 1,631, 1,829 |
| 16-bit fields loaded before the switch, and superinstructions | 1,454, 1,517, 1,744 |
| Only the value of `b` loaded before the switch | 1,153, 1,212, 1,310 |
| Nothing but the opcode before the switch (chosen) | 955, 1,010, 1,598 |
| Final code | 1,062, 1,161, 1,325 |
| Final code without superinstructions (fuel 1,012 instead of 850) | 1,201, 1,225, 1,804 |
| Final code with 256-byte blocks (no difference; not kept) | 1,008, 1,106, 1,435 |

| Cache misses, 3,000 modules | ns |
|---|---|
| No prefetch of code | 2,374, 2,532, 2,787 |
| Prefetch of the first 2 KiB (two runs) | 2,319, 2,548 |
| Prefetch of the first 8 KiB | 1,749, 1,806, 2,195 |
| Also globals and image, with the function table inside the code (no measurable gain) | 1,794, 1,992, 2,019 |

## Wrong guesses

- Loading both operands before the switch gave the most readable loop and was five times slower. C2 merges equal expressions of different cases
  (`b + c`, `b * c`, conversions) and places them in the common dominator, so every instruction evaluated dozens of them. Decoding only the
  operand offsets there still spilled registers, because uncommon traps keep such locals alive. Only the disassembly showed either.
- The first suspect was indirect branch prediction, since `-XX:-UseJumpTables` halved the time. A C switch loop took 1.3 ns an instruction on the
  same machine, which ruled it out. That is also the roofline: about 0.45 µs for a fleet callback.
- Agrona's `UnsafeApi` was replaced by `jdk.internal.misc.Unsafe` together with the first fix, so its own effect is unmeasured. Its wrappers are
  subject to C2's inlining limits; the JDK's methods are always inlined. Running most opcodes before the benchmark does not slow the final loop.

## A second pass

Timed on a loaded machine, where identical code varied by 25%: only the counts of fuel and the losses are established. Times are the best round
of each of three runs, in ns per callback.

| Change, each on top of the last | Fuel | 3 modules |
|---|---|---|
| None | 852 | 1,161, 1,201, 1,252 |
| A load, an addition or XOR, and a store to the same address are one word | 808 | 1,211, 1,271, 1,446 |
| A move and the jump after it are one word | 802 | 945, 1,146, 1,177 |

| Prefetch, 3,000 modules | ns |
|---|---|
| The first 8 KiB, in order (kept) | 1,503, 1,739, 1,823 |
| Every second line of it | 1,955, 2,104, 2,606 |
| Only the lines that a sampled callback ran, from a bitmap at the head of the code | 1,873, 1,909, 1,987 |
| The same, with one more line per range, since the array is not aligned | 1,903, 2,095, 2,118 |
| The same, accumulated over all samples | 1,884, 2,007, 2,380 |

The sample was taken by hiding the fuel, so that every taken jump left the loop. It lost, probably because a callback still touches about 60 of
a module's 95 lines, each line that the sample lacks is a serial miss, and the bitmap's loop mispredicts.

Sharing identical functions among modules would remove most misses in `fleet`, whose modules differ in one function. It was not built: the gain would
be an artefact of the generator. Binary search instead of the jump table (`-XX:-UseJumpTables`) was about 20% slower.

## What is left

A fleet module is 4.4 to 6.6 KiB of code, of which a callback runs under half. Running one module's messages together, 4-byte instructions, and
moving cold blocks to the end would each cut the misses. The loop is 7,700 of the 8,000 bytes that HotSpot compiles; a test guards that limit.

## Checks

- The specification's suite: 701 modules, 18,406 results and 1,459 invalid or malformed binaries pass. 26 modules that import from the harness
  are skipped. Reference values compile only so that the `br_table` and `select` scripts run; guests that use them are refused.
- `DifferentialTest` runs 60 random programs against Chicory. With `-Dpawl.differential.seeds=1500` and an earlier generator, seeds 124, 336, 426, 567, 978, 1340, 1470
  and 1476 differed. V8 agreed with Pawl on all 1,500, so the fault is Chicory's; the instruction was not identified.
- Jazzer (`JAZZER_FUZZ=1`, `ModuleFuzzTest`) found nothing in four minutes and 5.8 million inputs.
- Rust 1.96 (release and debug, with `std`) and AssemblyScript (default and stub runtimes) guests were loaded and run once, outside the test suite.
- A model-run review found that a start function could leave a 16 MiB image behind a 100-byte module. The image is now charged to the work budget.
