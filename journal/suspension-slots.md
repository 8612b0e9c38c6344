# A callback that finds no suspension slot starts again

**Problem.** While all of a loop's executions held suspended callbacks, no callback could start: 20 s per message beside 100 endless scripts ([D18](bugs/D18.md)).
An earlier fix discarded the callback that needed a slot and queued its message again. That drew a new seed, which biased `Math.random()`, let the message time out, and added an execution to every loop.

**Options.**

| Option | Verdict |
|---|---|
| Let only tenants with a record of short callbacks take the last slot | No rerun, but a new tenant still waits, and 100 tenants that are long once in 10 s keep the slot |
| Copy a suspended guest's mapped blocks and stack out, so that slots are bounded by bytes | No rerun, but up to 1 MB per waiting tenant, and a second format of the interpreter's state |
| Keep the message suspended, and give up only the guest's memory | Chosen |

**Design.** One execution never belongs to suspended work, so the number of executions and the budgets are unchanged. A callback that outlasts its first slice while the slots are taken is rewound: its
`Execution` keeps the message, the instances, the time and the seeds that were drawn, and hands its `CallbackContext` back. It counts as suspended, so it neither times out nor is subject to rate quotas again,
and it starts from the beginning once it has a slot. That meets the conditions of the failed attempt by construction. The rule for "long-running" tenants is deleted.

Slots go by fair queuing, with the fuel of the tenant's previous long callback as the estimate. With arrival order, a callback of 200,000 fuel would wait for all 20 endless ones of the test; it now waits for the one that has the slot.
Tenants that have had no long callback yet all have the estimate 0, so the first round of a burst is served by tenant id.

**Cost.** One more first slice, at most 125,000 fuel, per callback that waits, and its log lines may appear twice. A waiting tenant pins its message's instances, up to 1 MiB with 16 modules, which no account shows once the cache evicts them.

**Tests.** `SuspensionTest.shortCallbackRunsWhileAllSuspensionSlotsAreTaken` was an expected failure. `callbackThatStartsAgainKeepsItsRandomValuesAndTime` fails if the seeds are not rewound.
The simulator's `SlicingRuntime` suspends callbacks at random on loops with one slot, so its default mix covers rewinds. Two checks of `SchedulerTest` changed, because a tenant's first slice now runs while the slots are taken.
