# The verifier of machine code

## The problem

The native tier compiles what tenants upload, and runs the result in the node's process. One wrong encoding could read another tenant's state or end the node. So a separate pass proves the
[code contract](../docs/native-tier.md#the-code-contract) from the bytes. It was written from the contract alone, and accepted the compiler's output at the first attempt, but for the new rule below.
It adds about 1,900 lines and one library, iced-x86.

## What the contract lacked

| Hole | Remedy |
|---|---|
| A negative charge before a call lends fuel to the callee, and each level of a recursion can lend 2^31 more. The compiler did emit refunds before calls | The sum of charges at a call is at least 0 |
| An empty checked range could merge with a real one across a gap | It proves nothing |
| The compiler supplied the code's address, its slot count, the stubs' addresses and the range that the entry stub loads from | The runner supplies or clamps them, and checks the length against the allocation |
| "Linear time" cannot hold for a data-flow analysis of any input | A work limit |

## Design

| Question | Choice | Not chosen |
|---|---|---|
| How to keep jumps out of a check, a division or a table jump | A fixed sequence is translated as one instruction, so its inside is no target | Tracking flags, which needs the flag effects of every instruction |
| What the analyses see | 15 kinds of operation. Only the translators know x86 | The decoder's objects, which would be kept for every instruction and interpreted again in each sweep |
| How to prove fuel | The graph without tested edges is acyclic, and the least charge is a shortest path in it | A component of the data-flow state: a cycle that charges but never tests would converge, and pass |
| How to store a state per block | Chunks of 16 cells, copied on write | Whole arrays: a frame may have 8,192 slots |
| The order of blocks | Whole sweeps in reverse postorder | A priority queue, which revisits a dispatch loop's header after each case |
| Prefixes | Checked on the raw bytes | Trusting the decoder: it ignores redundant prefixes, and processors differ on `66` before a branch |

The alternatives were rejected by reasoning, and not built.

| Whole module | Machine code | Work units per byte | Time, warm |
|---|---|---|---|
| The third script engine | 1.75 MB | 9.0 | 92 ms; 1 s as the first use in a process |
| A Rust rule | 251 KB | 8.9 | 11 ms |
| A Go rule | 7.3 MB | 12.7 | About 0.4 s, on a shared machine |

That is about 50 ns and 54 allocated bytes per byte, or 1.2 ms for a typical profiled module of 26 KB. The profile is flat: decoding takes 15%, the rest of translating 14%, the graph 22%, fuel 8% and the states 30%. It was not
tuned, since it has to stay easy to audit. The limit is 64 units per byte, and 2^24 per function, where the largest real function needs 1.25 million.

## Evidence

**Rules.** `violations.txt` has 183 valid programs, each with invalid variants that differ in one detail. Of 175 faults planted in the verifier by random edits of its source, the tests caught 154. Seven of the
others showed a missing case, such as the results of a division, and each got one. The rest change only the work accounting or a redundant condition.

**Mutants.** Seeds 1,000 to 5,999 of `MutantSafetyTest` made 750,000 mutants of compiled code. The verifier accepted 334,600. Each ran three cases twice, on different stale stack and context bytes, with no crash, hang, difference or stray
write. With one rule disabled at a time, the default 100 seeds gave:

| Disabled | Result |
|---|---|
| Checked ranges, zero extension, the frame at a return, reserved registers, the context's bound, fixed sequences, call targets | The child crashes |
| Written slots | Results depend on stale bytes |
| Cycles; charges | The child does not end |
| The stack check, callee-saved registers, prefixes | Not noticed. Harm needs a second coincidence, so only the direct tests cover these |

**Faults in the compiler.** 245 random edits of the code generator's source ran against the default seeds of `TierFuzzTest`:

| Outcome | Count |
|---|---|
| A difference from the interpreter | 84 |
| Rejected by the verifier | 70 |
| An exception in the compiler, or too many fallbacks | 33 |
| A crash | 1 |
| Survived | 57 |

The crash was an invalid VEX encoding, which only the stubs use. So the assembler is trusted code, and the manual now says so.

The survivors taught more than coverage did. The generator already took all but 19 of the compiler's 1,158 branches, and yet a wrong `f64.min(0, -0)` survived:

| Weakness of the generator | Change |
|---|---|
| Most locals and most memory were zero, and most results were never emitted | Leaves load edge values that depend on the case, operators are observed directly, and a third of the functions emit all locals |
| Each divisor was a fresh temporary, which took `rdx`, so no value was live in `rdx` across a division | A third of the divisions have no temporaries |
| Narrow values seldom met wide ones, and large offsets always trapped | More `i64.extend_i32_s`, and large memories |
| A wrapping address needs three rare conditions at once | A direct test |
| Earlier, from coverage (41 branches missed): no updates in place, blocks with values, long functions, or most imports | Added |

With these, 16 of the 57 are caught, on up to 15 times the default seeds. By reading, the other 41 change only heuristics or nothing; that is not proved.

**Fuzzing.** 102 million cases of 1,440,000 modules showed no difference in outputs, traps, fuel or NaN bits. About half of the modules were compiled whole, and half from profiles. The count includes cases that
trap and so end on the interpreter, and it spans the generator's revisions above and several commits of the compiler. One more batch is not counted: it stopped at a module that exceeded the verifier's work limit, which the test now skips.
The specification suite's 18,428 assertions that end as machine code pass too.

**Costly modules.** Eleven shapes, at sizes from 1 to 60,000 and up to 3 MB, each ended within 0.5 s of CPU and 425 MB of allocation. Three shapes reach the verifier's limit: chains of copies, nested loops and distant offsets. The limit itself allows about 2 s for 8 MiB of code.

## Bugs found in the runner

| Bug | Fix |
|---|---|
| A tenant could raise the alarm for a faulty compiler, by exceeding the verifier's work limit with a valid module | It counts as oversized |
| Each `memory.init` allocated a copy of the globals. With 8,000 of them a loop took 245 ns per unit of fuel, against 5.4 on the interpreter | It copies one. `CostlyModuleTest` failed before |
| Verified code may pass any exit code, and an invalid one threw an exception into the event loop | It falls back |
| Resuming an ended call would have returned to an address on a dead stack. No caller did | It throws |

Loops of host calls or `memory.size` still take up to twice as long per unit of fuel as on the interpreter (21 against 12.5 ns for `input_read`), because each leaves the machine code.

The review of the stubs, the entry and the reuse of memory found no way out and no stale byte. One subtlety: `TOUCH` may leave the last 7 bytes of its range in a block's overhang, not in a mapped block. Merging ranges
stays sound, since the unmapped gaps are then still 504 bytes or more, and the next callback clears the overhang. The review was by the verifier's author, so it is independent of the stubs but not of the verifier.

## Not proved

The amount of fuel: code may charge 1 for a path as long as its function. A second review showed that a recursion descends with no charge or test, bounded only by the stack: 4.2 million instructions ran on a limit of 10 fuel. That needs a faulty
compiler, and is open. Requiring a charge at each call would not close it, since the test comes only at the return.

The decoder is trusted to give the processor's lengths and operands for the admitted encodings, which only the mutants test, on one processor model.
