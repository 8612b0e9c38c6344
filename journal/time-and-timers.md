# Timers across outages and clock jumps

## Problems

1. 50 trackers reported every second with a silence limit of 6 s. After an outage of 8 s, 41 were called silent: the new leaders fired the due timers in their first turn,
   before any retried message had arrived.
2. After all clocks jumped an hour ahead and were corrected, timers stopped for that hour. Recorded time was `max(last, wall clock)`, so it stood still.
3. A node's last reported clock voted for ever. One node jumped 30 minutes and died; a second node's jump then had a majority, and fired 300 timers early.

## The hold

Timers wait as long as the outage lasted, up to 10 s. The question was who knows the length.

| Option | Why not |
|---|---|
| The gap to the last entry, at the start of a term | An idle partition's last entry is old, so every planned move would delay timers by 10 s. It also misses a pause that keeps the leader |
| A record in the log with the end of the hold | Exact across handovers, but the leader still has to measure the outage, and it needs a stored field |
| Each replica watches for gaps in its own turns | Chosen. An idle loop turns every 200 ms, so a gap of 500 ms is an outage, whatever caused it: no leader, a pause, a full disk, a suspended machine, a jump of all clocks |

Followers watch too, because the balancer often moves a leadership within a second of the first election after an outage. A follower's outage ends at a fresh entry and not
at the election: the first draft used the election, and would have spent the hold while the winner was still applying its log.
A replica that was itself down sees no gap in its turns, and the first version let a handover to it end the hold. It now takes the gap between the times of two entries.

All timers wait, not only those that came due in the outage: one that is due 100 ms later races the same retry. A new leader adds 1 s, since a follower cannot see the time
before its election timeout. A held stream and a full backlog are outages of one stream, and get the same rule in the task that is blocked by them.

### A bound on repeated outages

Each stall of 500 ms extended the hold, so a disk that stayed slow starved every timer: a test with 50 s of such stalls fired nothing.

| Option | Why not |
|---|---|
| End the hold 30 s after it began | A short stall just before a long outage would use up the bound, and the outage would raise false alerts again |
| Stop extending after a sum of holds, until timers have fired | Timers would get one turn for each such sum, and a real outage at that moment would get no hold |
| Release the timers that were due throughout 20 s of holds | Chosen. Old timers fire as fast as the loop allows, and recent ones still wait for the latest outage. It takes three numbers, and none for each timer |

## Recorded time after a correction

| Option | Why not |
|---|---|
| Follow the clock backward | Guests are promised that time never decreases, and timers set during the jump would still wait an hour |
| Distrust a forward jump for some minutes | A resumed laptop or VM is the commonest forward jump, and is right |
| Advance on the monotonic clock, slightly slower, until the wall clock catches up | Chosen |

The rate is 11/12, which is chrony's default limit for slewing. Timers are then at most 9% late, and an hour of error is gone after 12 hours. At 1% it would take four days,
during which absolute deadlines are early. An idle leader logs an entry every 5 s while it is ahead and has timers, or a failover would lose its progress.

## Votes

A peer's clock votes for 5 s after its last frame.
