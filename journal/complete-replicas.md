# Every replica stores every input

## Problem

[Inputs on two disks](inputs-as-history.md) left no replica complete. A copy of history had to merge several sources, could not tell a dead source from a slow one, and held up the move that waited for it. Each patch chose a timeout, and left a narrower loss or a new wait:
core8/01, core10/02, core10/03, core10/06, history11/01 and history11/02. Separately, `/readyz` succeeded during a copy, so replacing three disks in turn lost the history (reports/42).

## Design

- Leaders send every entry whole. That needs no cluster version, since 0.2.0 accepts such entries.
- A **gap** is whatever a replica cannot read: entries that a snapshot skipped, or that are damaged. The storage finds the newest one, and one loop fills it (`HistoryCopy`).
- A copy is complete at a budget, or when a member without a gap has nothing older, or when all members have answered. A timeout only moves on to the next source.
- A move settles as soon as its voters have caught up. Its former replica **stays as a learner** until no voter has a gap (`Assignment.retained`, cluster version 4).

## Options for moves

| Option | Result |
|---|---|
| Settle only after the copy, with no timeout | A group demotes no new voter until its move settles. The new node's death then blocks recoveries for ever, which is history11/01 |
| The newcomer stays a learner until two others have no gap, as planned | Needs a report of gaps to the leader, and an exception for a dead voter, whose replacement must not wait for hours. That exception loses data with no disk lost: reboot three machines in turn, each for over `replace-after-seconds`, and each replica is deleted on its return while the successors still copy |
| **The former replica stays as a learner** | Chosen. Voters change as before, `MembershipChange` is untouched, and dead and live nodes follow one rule. The learner is an ordinary member, so a copy waits for it |

Its price is a fourth replica during the copy, as in the planned design, and that a drain waits while a voter of the same partition is down and cannot be replaced. A dead node that is being removed needs only two complete voters.

## Other decisions

- **Readiness.** The plan was to fail `/readyz` during any copy. After a node's death, every other node copies at once, so all would leave a load balancer for hours. A voter that a move has added is therefore exempt. Its predecessor is kept, and is not ready if it returns with an empty disk.
- **A volume that is short of space** counts as complete, and continues once it has space. It deletes history early anyway, and a drain onto such volumes would otherwise never end. It never tells a peer that nothing older exists. That [lost history](bugs/low-volume-moves.md), so a move now waits for two voters that have copied.
- **"Nothing older exists"** needs a third state in the response. It travels in the unused time of an empty chunk, so there is one protocol for mixed clusters, in which 0.2.0 never makes that claim.
- **Damage.** A search that read all history after each chunk would be quadratic. It doubles its stride across segments with no known damage, and skips intact files by their names.

## Restarts beside a dead node

An independent tester replaced two disks in turn, killed the third node, and restarted the other two processes together. Both served, but failed `/readyz` for ever, and the dead node could not be removed, even with `--accept-data-loss`.
A copied history begins with a gap once it has reached a budget, and only memory knew that the copy had ended there. So each survivor answered "unknown", and both waited for the dead member. Moves leave the same gap.

| Option | Result |
|---|---|
| Store the index at which the copy ended | Files expire, so the gap moves up, and no longer matches |
| Stop waiting for a member after `replace-after-seconds`, or drop every dead node that is being removed | The timeout that this design has removed: an outage of the former replicas would lose their history |
| **A flag in the hard state, which a reset of the log or damage clears** | Chosen, from cluster version 4. After a restart the copy still asks every member once, so a raised budget is filled, but it waits for none |

Two rules cover the copies that really are incomplete, and those below version 4. A copy whose last round found nothing to store, and whose silent members have sent no frame for 5 s, does not fail `/readyz`. It fails again at such a member's first frame.
And an accepted loss ends the wait for that member, until its next frame. So a removal waits for the operator only if the dead node may hold the only copy of some history.
Damage is counted per node, so it clears the flag of each replica there that has a gap. If both survivors have damage, the removal needs that acceptance too.

All four cases of `DeadHistorySourceTest` failed before the change. Without either clearing of the flag, one case of `StoredHistoryCompletionTest` fails. On real processes, the tester's script, reports/42 and known/07 hold. The hard state's version 3, which no release has written, gains two bytes.

## Suspected bugs

All showed when their old behavior was planted; the second table has the tests.

| Suspicion | Cause | Fix |
|---|---|---|
| Damage or a lack of space on a source ends a copy | Its empty answer counted as "nothing older" | Only a complete source says that |
| A failed write ends a copy | It looked like the end of the budget | It is retried |
| A copy precedes a late erasure's backdating | A source that had lagged dated entries by its own writes, and the copy kept that date | An entry is dated at most one segment span after the time in its header |

Making the source wait until it has flushed was the other option for the last. A source that has not received the erasure yet cannot know that it should.

## What could not be deleted

The plan also deleted the merging of inputs. Entries of 0.2.0 lack them on one replica for up to `history-hours`, and replacing the disks right after an upgrade would then lose them, which 0.2.0 did not. So `HistoryRound` still fills them in from other members, and `EntryFetcher` stays.
Deleting the leader's wait for a snapshot of its own term failed four tests of that history, so it stays too. All of this can go once no supported upgrade starts from 0.2.0.

For such entries only, two cases are weaker than in 0.2.0. A disk that is replaced while its peer is demoted gets no second copy of the inputs since the leader's last flush. And below cluster version 4, a copy does not wait for a silent replica that a move has already removed.

## Left open at first: omitted-inputs

It is [fixed since](omitted-inputs.md).

A model-run review found that this change had deleted two passing tests of the first of those cases, and had stopped omitting inputs in the test of a move beside two dead sources. `OmittedInputsCopyTest` has them again, unchanged, and all fail:

| Case, with entries that 0.2.0 wrote | In 0.2.0 | Now |
|---|---|---|
| A disk is replaced beside a demoted peer, and the leader is the former follower, or has an uncommitted entry | Passed | The new disk lacks the inputs, which only the demoted peer has |
| The same, with a restarted leader | Failed (core10/02) | The same; core10/02 is fixed only for whole entries |
| A move's copy needs inputs that only two dead sources have | Ended within 70 s, without them | Still runs after 70 s |

The last is the price of core8/01, whose test demands that the copy waits for those 70 s. Both cannot pass, so it ends with the merging of inputs.

## Cost

`pawl bench --workload zipf --keys 50000 --rate 30000 --warm-up 10s --duration 30s`, once each on four CPUs of a loaded machine, both verified:

| Build | Disk bytes per message |
|---|---|
| 0.2.0 | 988 |
| Whole entries | 1,168 (+18%) |

At this rate, the padding of commits to 4 KiB adds to both, and varies with the machine's load. At 1,000,000 messages/s, the [earlier comparison](inputs-as-history.md) measured 452 and 552.
The main sources gain 1,096 lines and lose 651, so the code grew: by the repair of damage, the dating, the retained replicas and the simulator's monitor. `InputCopiesModel` and `MovedInputsTest`, which checked the omission, are deleted.

## Tests

The simulator's `HistoryMonitor` reads a replica's disk whenever it reports no gap, and counts the complete replicas at each deletion. It first demanded two, and then missed a controller that retained nothing in 200 seeds, so it demands three.
It also reported a missing entry between a segment's expiry and the deletion of its file, so it now asks whether a budget can have been reached. One of its runs found the older [stale-membership](bugs/stale-membership.md).

| Planted bug | Fails |
|---|---|
| No former replica is retained | Seeds 54, 121, 143 and 183 of 300; 6 of the 10 cases of `HistoryCopyWaitTest` |
| A silent source ends a copy | Seed 14 of 200; two cases of `CompleteHistoryTest` |
| A failed write ends a copy | `HistoryCopyWaitTest.outagesOfEachReplicaInTurnLoseNoInput` |
| Damage is no gap | Two cases of `CompleteHistoryTest` |
| A source that is short of space claims to be complete | `CompleteHistoryTest.sourceThatHasDeletedHistoryForSpaceDoesNotEndACopy` |
| A chunk keeps its source's date | `CompleteHistoryTest.copyFromASourceThatWroteItsEntriesLateExpiresOnTime` |

On real processes, reports/42, known/07, storage/04 and storage/07 hold. A cluster of 0.2.0 was also upgraded while its disks were replaced five times, under both releases and at both cluster versions. A rebuild of all 63 instances succeeded after each step.
history11/02 has no test of its timers. Its suspected cause, the leader's discarded state machine, is deleted, and `CompleteHistoryTest` checks that the leader keeps it.
