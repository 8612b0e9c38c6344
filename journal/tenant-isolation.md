# Tenant isolation

## Problem

With `--fault hostile-tenant`, the other tenants' p99 may at most double. It went from 25 to 530 ms on fresh nodes, but only from 10 to 24 ms on
nodes that had seen the attack before. So the scheduler was not the main cause.

## The JIT compiler was the shared resource

Flight Recorder showed about 20 hot methods deoptimized within 25 ms of the first hostile message, on every loop: the interpreter, the
callback path, the record applier and even the partitioner, whose loop had only seen keys of one length. C2 omits branches that have never run.
All tenants then ran on interpreted and profiling code for half a second, and a second wave followed 5 s later with the first refusal. A tenant
could repeat this with each opcode or host call that nobody has used yet.

```
pawl bench --workload fleet --keys 500000 --rate 400000 --duration 27s --fault hostile-tenant --json
```

Three alternating runs of one commit on an idle 32-core VM, with fresh nodes. All verified, and no other tenant was refused.

| Nodes' JVM | p99 before, ms | p99 during, ms | Server CPU, µs per message |
|---|---|---|---|
| Default | 38.2, 17.4, 15.9 | 503, 562, 520 | 19.7, 21.0, 20.8 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`, `-ProfileExceptionHandlers` (chosen) | 14.4, 16.3, 17.2 | 16.0, 17.2, 18.1 | 19.4, 18.8, 19.6 |

Both rows already have the scheduler's new charges, so those alone gain nothing against this attack. The second row had a later stall, after the
attack and the removal of its tenant: the worst 10 s window had a p99 of 81, 165 and 225 ms. One default run had 1,137 ms there, and two had none.
Profiles of that moment, on a loaded machine, showed two causes:

- Type speculation still deoptimized the catalog's lookups at the first removed stream. `-UseTypeSpeculation` ends that.
- Every catalog change made each leader visit all its streams in one turn. A sweep now takes 32 streams a turn.

Neither fix was measured on an idle machine, so they are not proved to be the cause. With both, on a shared machine at 100,000 messages/s and
200,000 keys, p99 went from 10.9 to 12.9, 11.2 to 12.0 and 16.3 to 18.0 ms, and no stall exceeded 96 ms (load average 16 to 37). Two earlier runs
under Flight Recorder went from 31 to 68 and from 18 to 65 ms (load average 34 to 59); in the second, the hostile tenant had 5% of the loops' samples.

Five methods are still deoptimized once, at the first `new` of a `Trap`, a dead letter's body or a due timer; the table's second row includes that.
Initializing all of the engine's and sandbox's classes at start, with string concatenation compiled to `StringBuilder`, removed none of them and was
reverted. Apparently C2 needs the calling class's own constant pool entry resolved, and not just the class loaded.

**The price.** In a microbenchmark, creating a capturing lambda takes 40 ns instead of 3, because C2 also gives up that intrinsic. Array copies,
`VarHandle` loops and the interpreter did not change. The CPU column includes the default's recompilation, so it may hide a few percent.

Not chosen: a warm-up guest that runs every opcode and trap at start. It would cover the interpreter but not the engine, the refusals or the next
rare branch, and it only counts while a method is being profiled. HotSpot has no per-method form of these options.

## What fuel did not cover

| Gap | Change |
|---|---|
| A timer was charged about 500 fuel, so the default quota allowed a million per second and loop, with no input at all. An output was charged only its bytes | A timer costs 2,000 more, an output or dead letter 600, and input bytes count |
| Round robin protects the leader's loop, but followers and disks apply every checkpoint unscheduled | While a loop is shared, a checkpoint's fuel above 1,000 counts 32 times against the quota. A tenant alone is not slowed, and a `fleet` checkpoint without an alert is below that |
| The fuel limit takes 2.7 ms of jumps, but 9 to 16 ms of divisions, square roots, calls or mispredicted branches (loaded machine) | From 500,000 fuel on, a step is charged its duration. Scheduling is not replicated, so it may use the clock |
| One message runs up to 16 modules with no other tenant in between | The surcharge for long callbacks accumulates over them: 0.15% of a loop instead of 1.2% |

These are calculated, and `SchedulerTest` and `TenantIsolationTest` check them on simulated time. The benchmark's attack does not isolate them:
its endless loops use up the quota first.

A lower default quota for everyone was rejected, because one tenant must be able to use a whole cluster. A lower fuel limit would break the
promise that a callback can rewrite 64 KiB byte by byte. **So one callback can still hold a loop for up to 16 ms, and one message for 16 times that.**
Preempting it would need the engine to keep a half-run message, and a linear memory for it, while other tenants append to the same log.

## Dead letters

Past their allowance, the oldest dead letters were dropped. Each holds an acknowledged input, so that was silent loss, and the simulator had
to exempt trapping messages from exactly-once whenever quotas were tight. Now a full allowance refuses intake, like the output backlog.

The simulator's `PROGRESS` check then failed at once, as it should: its tenant never cleared them. It now drains them into the history after the
faults end, and the exemption is gone. 700 seeds passed.

A trapped `on_upgrade` must stall no other key, and its dead letter holds no input. So those stop at half the allowance, and usage counts them all.

## Catalog changes

Each change is logged by every node, compiled by every node if it is a module, and invalidates every loop's cache of streams. A tenant's own
tokens get 2 per second after a burst of 200. Operators are exempt, so deploying 3,000 tenants still takes a few seconds. Revocation is exempt too:
otherwise a stolen token could keep itself alive by flooding.

## What a throttled tenant costs

A tenant at its rate quota became ready for one message at a time, so each took a turn of the loop, a log entry and frames of its own. It now resumes at multiples of 10 ms.

With 40,000 messages/s offered to a 20,000-fuel guest, three nodes used 4.2 cores with no quota, and 3.3 with one that let 13,000/s through. After the change they used 4.0 and 2.3.
These are single runs on a loaded machine. An applied message of a throttled tenant still costs 1.8 times as much, since the refused ones are received, queued and answered too.
