# A model's review of the native tier

The native tier runs tenants' code in the node's process and is on by default, so its trusted part needed a review by someone who wrote none of it. A model did that review, at commit 39186699, in one
short reading with a few unit tests. It is no proof and no human audit. The findings describe that commit, and this review changed no product code.

## Answers

| Question | Answer |
|---|---|
| Does the verifier accept code that leaves its memory, stack or code, or faults? | None was found |
| Does it accept code that runs without fuel? | Yes, for a bounded but long time: finding 5 |
| Can a valid module leave its sandbox, or read a byte of another tenant or an earlier callback? | No way was found |
| Can it end the node? | No way was shown. Findings 3 and 4 take memory that no account covers |
| Can it harm other tenants otherwise? | Yes: findings 1 and 2 |
| Does the contract promise more than the code does? | Yes: findings 1, 2, 3, 5, 7 and 9 |

## What a tenant can reach

### 1. One tenant can retire the script engine's code for all tenants

`TieredExecutor.endComparison` repeats a comparison that differs, and takes a second difference for a bug of the compiler. But `ExecutionRouter.resolveRoute` reads the live directory, so the host can change
between slices both times. A script's `CodeUnit` is its engine's, so `disable` leaves every script of that engine on the interpreter until the node restarts. The log also asks for a needless replay.

**Test.** Two tenants' scripts ran on one `TieredRuntime`. The first called `send`, on a mock host whose stream existed or not at random between slices. After 30 callbacks a difference was counted, and then
0 of the second tenant's 1,000 callbacks ran as machine code. This was not shown on a real node, where the tenant must remove and create a stream during a long callback, and where comparisons become rare (one
in 4,096) once the engine has 128 samples.

**Remedy.** Keep the routes that a callback has resolved for all of its runs, or draw no conclusion if the directory has changed.

### 2. A recursion runs many slices' work in one

`EdgeEmitter.MAX_UNTESTED_WORDS` counts the words within one function. A function just below it has no test before its call, and charges its words only when it returns. So a descent can run 1,024 words in each of
about 930 frames, or 1.9 million fuel, where a slice has 125,000. The manual says that a long callback is suspended after about 0.6 ms.

**Test.** A function had 1,000 `f64.div` and a call of itself, and an `emit` at depth 800. The callback costs 1,621,312 fuel. Machine code reached the `emit` in its first slice, and reported 125,576 fuel. The
interpreter stopped at 125,242, far from it. The duration was not measured.

The first two versions of this test compared only the reported fuel, and so seemed to refute the finding: the suspension comes while the stack unwinds, after the work.

**Remedy.** A much lower threshold in functions that may recurse.

### 3. Reads of the shadow allocate memory

A check reads the shadow at any 32-bit address before the callback falls back. **Test:** 2,047 callbacks that each loaded from another multiple of 2 MiB raised the process's page tables from 1,132 to 9,340 KiB.
That is at most 8 MiB for each runner, outside the account `native_tier`.

`GuestSpace` advises huge pages for the whole shadow. Where the kernel's `use_zero_page` is 0, which is not its default, each such read should allocate 2 MiB, or 4 GiB for each runner. That was not tested.

**Remedy.** Advise huge pages only for the two writable parts, and `MADV_NOHUGEPAGE` for the rest.

### 4. A compilation's heap is not charged

The budgets bound it, but `CodeUnit.compile` charges no account. The highest live heap among five costly modules, sampled after full collections, was 69 MiB, for `DISTANT_OFFSETS`. Up to eight tenants compile
at a time, and the node exits on an `OutOfMemoryError`. No exhaustion was shown.

## Gaps in defense in depth

These need a faulty compiler.

| Finding | Gap | Evidence |
|---|---|---|
| 5 | A call needs only a sum of charges of at least 0, so a recursion descends with no charge and no test. The bound is 7,500 frames times the function's length, or some 10^10 instructions, which could even wrap `r15` | Accepted code ran 4.2 million instructions with a fuel limit of 10, and used 0. The wrap is by reading |
| 6 | `call EXIT` with 255 in `ecx` ends the callback as returned, without a return's fuel test, even after a refund. It is memory-safe, but the contract does not list it | Accepted code did so |
| 7 | `NativeCode` takes the `ContextLayout` from the compiler, though the contract says that the slot count comes from the runner. With no argument slots, an exit would write its result to the stack limit | By reading |
| 8 | Code may read and write `xmm15`, which holds the module's id for crash reports. So it can erase or forge that id | Accepted code read it. The write is by reading |
| 9 | After a rejection, `CodeUnit` keeps the module's earlier, verified code. The manual says that the module is interpreted from then on | By reading |

## What was read, and what held

All of the packages `verifier` and `runner`; `tier` without its two small declarations; `Assembler`, `ContextLayout`, `LinearMemory`, `MemoryImage`, `Machine`, `HostCalls`, `BulkMemory`, `WasiCalls`,
`CallbackContext` and the server's `NativeTier`; and the compiler's calls, edges and fuel. These arguments were checked by reading only:

| Subject | Why it holds |
|---|---|
| Merged ranges | A range ends at most 7 bytes into an unmapped block, and each new range starts in a mapped one. So a gap of 256 bytes hides no block, also after an intersection |
| `TOUCH`, `COPY`, `FILL` | They compare 64-bit sums with the memory's size, reject an empty or inconsistent request, and map the blocks of both ends |
| Stale memory | Each writable byte is in a listed block or its overhang, and the entry clears both with the shadow, also after an abandoned callback |
| Stale registers and slots | The entry and each resumption load or clear all readable registers. The context slots are initialized, and stack slots are written first. No stub leaves a host address in a register |
| Host calls | The mirror array is overwritten for a range before it is read or copied back |
| Decoding | Redundant prefixes, `moffs`, string instructions, and MMX, segment and control registers are all rejected. Nothing can enter a fixed sequence |
| The stack | Two of the largest frames and a stub fit below the limit, and the host's context is out of reach of all operand forms |
| Freeing code and images | An executor publishes the address before it tests for retirement, and keeps it while suspended |
| Shared engines | The compiler reads no image, configuration or value of a global of the script that first loaded the engine |

## Not covered

- The decoder library, and processors' errata.
- Whether the compiler's results are right. Most emitters, the register allocator, `GraphBuilder`, `CheckPlanner` and `Section` were not read.
- The stubs' assembled bytes: only their source was read.
- The interpreter's dispatch loop and the module decoder, which also use unchecked memory access.
- Speculative execution and timing channels.
- Signals that arrive on the guest's stack, and failures of `mprotect`.
- Real nodes and fuzzing. The tests were single runs that printed their observations, and are not part of the suite.

## What was changed after it

| Finding | Change |
|---|---|
| A route that changed between slices retired a script engine | A comparison has no verdict if the catalog's revision changed during it |
| A recursion ran 13 slices in one | A path with calls tests the fuel after 128 words, not 1,024. The profiled scripts took 44.0, 41.6 and 36.0 µs instead of 40.3, 39.8 and 35.3, in alternating runs |
| Found later: fallbacks of a shared binary demoted the tenant that had deployed it first | Each is charged to the tenant whose callback it was. The executor asks for the tenant only while the module or its first tenant has a debt |
| Huge pages for reads of the shadow | Only the writable parts get them. This has no test, and the 8 MiB of page tables per executor are still uncharged |

The first two have tests in `TieredRuntimeTest`, which failed before the change. A compilation's heap is still uncharged.
