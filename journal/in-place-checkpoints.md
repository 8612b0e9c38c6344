# In-place checkpoints and shared admission

## Problem

`zipf` took 4.1 µs a message, and a prototype 2.0. [We had blamed](measurements-3.md#why-the-goals-are-missed) the leader's general path. A profile of all threads gave that path 41% of a cluster's CPU:
14% in the sandbox, 12% in logging and applying, and 15% in checks and lookups. The state store had 16%, followers 10% and the network 10%. So a free leader would still have missed the goal, and **that diagnosis was wrong.**

## Decisions

- **A checkpoint says that it is in place:** its instance exists, and keeps its sizes, versions and wake-up. Replicas then skip the bookkeeping, and a [cold delta](cold-deltas.md) is recognized without decoding.
- **The leader does not decode its own deltas.** The encoder notes where each run is (`DeltaRuns`), and the leader applies and merges from those notes.
- **A source's consecutive messages share one admission,** one move of the mark and one outcome. This lasts while each callback only overwrites state, since then no quota, window or timer has changed.
  Any other result ends the run and is logged as usual, so no callback runs twice. A stream in a rollout shares nothing, because its admission depends on the key.
- **`-XX:-OmitStackTraceInFastThrow`.** [Without speculation](tenant-isolation.md), the JIT compiler treats every null and range check as one that often fails. This option makes them leave the compiled code again. Guests cannot cause such a failure.

Callbacks still do not write into the instance. The XOR that does so afterwards has about 1% of the leader's samples, and writing earlier would need an undo for every suspension.
One record for a whole batch was not built either: a follower spends 0.8% of the cluster's CPU on decoding, and a record's heads are 2 of its 55 bytes. Parity [breaks the rule for inputs](inputs-as-history.md).

## Measurements

A throwaway program ran a leader and a follower of 6 of 63 partitions on one thread, with no disk or network. All variants of a row ran at once, pinned to the same CPU of a busy machine,
and each counted its thread's CPU time. Equal builds then differ by about 3%, where [unpinned ones](message-chunks.md#measurements) differed by 55%. Rows are not comparable with each other.

| Change, on `zipf` | Leader, ns | One follower, ns |
|---|---|---|
| The JIT option | 1,551 and 1,591 to 1,440 | 221 and 250 to 202 |
| The in-place flag, and a branch for one-byte counts; three runs | 1,446 to 1,423; 1,417 to 1,321; 1,300 to 1,245 | 204 to 202; 223 to 191; 180 to 142 |
| Shared admission, `DeltaRuns` and a cheaper hash, not timed separately | 1,245 to 1,006 and 1,013 | 142 to 142 and 139 |
| Skipping unwritten timers | 1,178 and 1,186 to 1,152 and 1,153 | Unchanged |
| The second and third rows, on `fleet` | 3,221 to 3,122 | 520 to 425 |

`fleet` gains little: consecutive messages seldom have the same source, and guests take over half of its leader's time.

| Tried and not kept | Result |
|---|---|
| JIT speculation | 1,411 to 1,239 ns, after the new option. One tenant could again stall all others |
| Byte access with no bounds checks | 1,321 to 1,218 ns. The same code parses clients' frames |
| `Unsafe` with our own bounds check | 1,378 ns, which is slower |
| Other inlining limits, no unrolling, no AVX-512, the parallel collector, trusted final fields | Within 4% |
| Prefetching only the sampled code of small modules, on `fleet` | 3,382 and 3,449 to 3,498 and 3,504 ns |

`SuccessorsTest` compares whole frames with one frame per message. All of its seeds fail if the mark moves past a message that has not run, or if a repeated sequence counts as a successor.
