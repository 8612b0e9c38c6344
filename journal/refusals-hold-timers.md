# Every refusal holds timers

## Problem

One predicate refused messages and another paused timers, and every difference between them raised false silence alerts: a rollout's dead letters (core8/07), full dead letters beside a waiting forwarded message (core8/08),
and, as the manual even said, `timer-count` and `state-bytes`. Messages that timed out at a rate quota were a further case. A restart also consumed a hold, because its end was a recorded time (fixes11/03).

## The rule

`Intake.reject` is the one place that refuses a message. After `QUOTA_EXCEEDED` or `UNAVAILABLE`, it holds that stream's timers in that partition.

| When does the hold end? | Verdict |
|---|---|
| When the cause ends, plus the outage's length | It needs a predicate for each cause again. And an outage of 300 ms would get no hold, while its sender backs off for 5 s |
| 10 s after the last refusal, and then a hold | 20 s late, with no gain: a sender that retries within 10 s has been back by then |
| 10 s after the last refusal | Chosen. It knows no cause. It rises in steps of 1 s, since each step is logged |

The predicate that remains, `areTimersPaused`, only protects resources: it says that a timer's own outputs have no room. Its outages keep their hold, because they stop a stream in which no message may be refused.

An ordered source stops all partitions for one partition's refusal, so `OpenMarks.isRetry` counts as a refusal everywhere.

## Timers that free a quota

During a hold, at an instance quota, a due timer runs, and commits only if it frees that quota with no output, send or trap.

- **A timer that may not commit blocked those behind it.** `WakeupCursor` stepped over it in memory, and kept the module's task alive for ever. Now the leader logs the existing `REARM`, which moves the wake-up behind the due ones.
  That costs a record for each discarded callback, so a pause of 2 ms per discard follows each pass, from 1 to 30 s. Senders that repeat at the bound of the outboxes use the same path.
- **"At the quota" cannot be checked for each timer.** The first expiry ends it, so each refusal would free one instance, and a batch with two new keys would be refused for ever. The hold remembers the quotas that were reached at its refusals.

## Where the design was wrong

The plan let every refusal start a hold, and expected silent timers to drain a pipeline. But a forwarded message is retried for ever, so a stage whose instances send or emit as they expire would never drain; `randomPipelineDrainsWithNoDiscardAndNoHigherQuota` has such stages.
One timer can both alert and free the quota, so no rule has both properties. A refused **forwarded** message therefore holds timers for every cause except a reached instance quota. That gives up little: a later stage
cannot tell silence from a delay in any earlier stage or partition, so the promise is about the stream that senders send to.

`isInputWaiting` remembered refused forwarded messages for 30 s, to relax the limits of timers. `isNearInstanceQuota` replaces it without state: the limits are relaxed from half a share on.

## Notes

A hold's end is now an elapsed time, which stops without a leader. A successor would then repeat all of the hold since the last entry, so the leader logs an empty record each second while a noted hold runs.
The header stores the remainder, in the bytes that 0.2.0 reads. Notes are `NOTE_OUTAGE` records from cluster version 4 on. Before that they keep their old form, since a rolling upgrade is when leaders change most.

**The suspected dropped notes were real.** Notes were logged only while the partition could run callbacks, so a refusal for a full volume, followed by a restart, lost its hold: 7 of the property test's 100 seeds.
They are now logged until the partition's own noted outage is 10 s old.

## Tests

| Behavior | `SilenceAlertPropertyTest`, 100 seeds | `REFUSALS_HOLD_TIMERS`, seeds 1 to 40 |
|---|---|---|
| A refusal starts no hold, as before | 92 fail | 11 fail, first 12, 13 and 16 |
| Holds are not logged | Not run | 8 fail, first 12, 13 and 16 |
| This design | 0 | 0 of 150 |

`engine/02`, `engine/10`, `history/01`, `leads/16` and `known/03` hold unchanged.

Changed checks: three in `TenantIsolationTest` wait 11 s instead of 100 ms for a timer after a refusal. `RolloutTest` no longer demands that other keys' timers are on time during refusals.
`TimeTest` no longer bounds the delay under endless outages of a stream, since `remainingHoldNanos` is gone. Both now assert the wait and its end.

## Cost

A stream's alerts in a partition are late for as long as it refuses anything, and by 10 to 11 s after one refusal. At an instance quota with steady refusals, instances that emit as they expire stay until the quota is raised.
A partition in a hold logs about two small entries a second. The change added 458 lines to the product and deleted 336.
