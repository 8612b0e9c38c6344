# Later stages wait for their input

## Problem

A forwarded message that was refused at `instance-count`, `timer-count` or `state-bytes` [held no timer](refusals-hold-timers.md), since timers may be all that frees the quota. So its destination raised false silence alerts (`forwarded-silence`).
The same went for every wait that the destination did not see: lost frames, a long outbox, a sender without a leader, and any delay of an earlier stage.

On three processes, 120 keys reported twice a second through three stages, whose instances emit as they expire, with room for 100 instances. Release 0.2.0 raised 577 alerts while the keys were still reporting.
Now there are none, and then one per key and stage.

## Holding

`PipelineHolds` measures delays instead of listing their causes. A message that stays in an outbox from one check to the next, 500 ms later, causes the existing [notice](refusal-notices.md) for its destination.
So do a refusal, a message that waits as long in its stream's queue, and a replica without a leader, for the streams that they forward to. A partition passes a notice on along its marks and receipts; a hop count ends that in a cycle.

A watermark from each outbox would be exact, but costs a frame per pair of partitions and interval even when nothing is late, and delays every timer of a later stage by that interval.

## Draining

With the hold, messages wait for timers that wait for them. No design has an exact quota, no false alert and no deadlock: when every instance has a message waiting behind one for a new key, something must give.

| Option, on paper | Verdict |
|---|---|
| Hold only the keys that have waiting messages | The sender must summarize outboxes that are on disk. It still deadlocks in the case above, which is the usual one for keys with several messages |
| Let messages for existing keys overtake | Needs an index of each outbox by key, and helps only at `instance-count` |
| Make the refused message a dead letter | Once dead letters are full, their resubmission waits for the same timers |
| Exceed the quota up to a bound | Clients refill the outbox as it empties, so the bound is reached, and the deadlock returns |
| The same, and refuse clients' messages that forward meanwhile | Chosen (`QuotaOverdrafts`). Only acknowledged work enlarges the overdraft |

The overdraft starts only when a hold has deferred a due timer for 10 s. So a tenant without timers, or whose instances expire without an output, keeps its exact quota, as in `engine/02`.
Its bound is what the tenant's outboxes may hold, plus 1 MiB. Past that, messages and timers wait for a higher quota: late, but not wrong. Timers pause at twice `state-bytes`, which an overdraft can pass, so a tenant with pipelines has that much more room for them.

## What went wrong

- An overdraft first ended as soon as the tenant was not above its quota. At exactly `timer-count`, a report that only moves a timer would have passed once in 10 s. It now lasts while it is used.
- 8 of the property test's 100 seeds failed with a restart between a refusal and its notice. A new leader now repeats the notices of the holds that it inherits, and a partition with pipelines logs holds even if it has no timer.

## Tests

| Planted behavior | `onlyTheSilentKeyAlertsInLaterStages`, 100 seeds | `QuotaDeadlockTest` |
|---|---|---|
| As before | 99 fail | 5 cases fail |
| Outboxes are not checked | 28 fail | 0 |
| Notices are not passed on | 99 fail | 1 |
| No overdraft | 0 | 50, with 45 of the 60 random pipelines |
| Clients are not refused in an overdraft | 0 | 1 |

`engine/02` and `engine/10` hold unchanged.

In the simulator, `OverdraftProbe` forwards one message under faults and one after them. Seeds 1 to 300 pass. Of seeds 1 to 24, three fail `PROGRESS` with no hold or with no overdraft (3, 4 and 8),
and seed 4 fails `FORWARDED_MESSAGES_HOLD_TIMERS` if held timers commit. That invariant is checked only after the faults, since a notice is not repeated to a node that is cut off.

## Cost

Any delay of about a second postpones the alerts of all later stages by 11 s, in every partition. So does a replica that hears no leader, for as long as that lasts. A pipeline whose instances emit as they expire, and whose clients keep exceeding its quota,
refuses them until the quota is raised or they pause. The change added 412 lines to the product and deleted 68.
