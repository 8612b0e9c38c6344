# Recording holds of timers

## Problem

A rebuild or backtest fired a changed timer at its deadline, although live timers wait through an outage and for retries after it ([features/08](bugs/features-08.md)). The existing notes of outages cover only some holds, exist only in partitions with timers, and are not in extracts.

## Design

An entry with a stream's callbacks during a hold gets one `NOTE_HOLD`, with the hold's start and planned end. The search for starts merges those that overlap, and a copy's timer that is due inside one fires at its end. A partition without timers records the holds that it would have had, since the tested version may be the first with timers.

For history without such records, an overdue recorded timer shows a hold. Its deadline counts from the callback that set it, or a timer in the past would hold the others for ever.

## What failed

`TwinModulesTest` runs a faulty and a correct module on one stream, through five kinds of outage. These designs failed some of its 120 seeds:

| Design | Failing seeds | Why |
|---|---|---|
| Each event has the time since which timers were held | 47 | A new leader assumes an outage that began 1 s before it did, and timers had fired in that second |
| The same, from the last entry on | 41 | A restart forgets the hold that it interrupts, a stream's hold did not join the partition's, and a stall's start was too early too. A partition that had no timer when its outage ended also held none, so the test now keeps one |
| Intervals, merged by the reader | 2 | A held timer and a message in the millisecond in which the hold ends |

Seeds 1 to 2,500 then had 45 failures. Merging holds that only touch caused 22, and one came from a hold that a restarted leader infers from a gap between entries, which was not recorded. Both are fixed.
The other 22 ended once the test had no event in the millisecond in which a hold releases its timers. Seed 1,015 then showed a bug of the copy. A leader's last entry was the second of two released timers, so the next hold's record began there, and caught the copy's own second timer a millisecond later. A timer that was due at a recorded firing outside a hold now ignores a hold that starts with it, unless the recorded instance still has an overdue timer. All 2,500 seeds pass.

## Limits

- Timers fire one per millisecond after a hold, so their order against an event in those milliseconds can differ from a live run's.
- A hold in which the stream has no callback is not recorded. Unless the recorded instance has an overdue timer, the copy's [fires inside it](bugs/unrecorded-hold.md).
- A copy waits through a whole series of stalls, from which a live timer is released after 20 s of holds.

## Cost

Outside a hold, one lookup for each stream of an entry, and no byte. In a hold, a record of about 13 bytes. The lookup was not timed.
