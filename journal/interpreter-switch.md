# The interpreter's switch

## Problem

`fleet` at 400,000 messages/s cost 20 to 27 µs a message on nodes, and a `json` callback cost four times what it did alone. In a profile, `DispatchLoop.run` had half of the loops' samples:
8 µs a callback, against 1 µs in `SandboxBenchmark`. The method had been compiled by C2, so a slow tier was a wrong guess, and so were cold caches.

Sampling the addresses with `perf`, and disassembling the running node's code, showed **no jump table**: the switch was a linear chain of about 117 comparisons. C2 builds a tree from the switch's
profile, and a range without counts degenerates to such a chain. The method is compiled during the preload, and since nodes run [without traps](tenant-isolation.md), it is never compiled again.
We did not find out why the profile lacked those counts.

## Decision

Nodes run with `-XX:-UseSwitchProfiling`, with which C2 always emits the table. The option also removes C1's profiling code, which compares every case in every dispatch.
Allowing traps again would have let one tenant's rare opcode stall every loop.

## Result

`pawl bench --rate 400000`, one run each on two 32-core VMs, after warm-ups of 32 and 24 s. The second also has [merged deltas](message-chunks.md), which `fleet` hardly uses.

| | Server µs per message | Cores of the loops |
|---|---|---|
| With switch profiling | 26.7 | 9.1 |
| Without | 12.7 | 3.7 |
