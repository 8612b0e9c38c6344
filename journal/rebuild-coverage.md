# Which inputs a rebuild covers

## Problem

A rebuild discards an instance's state, including the results of earlier rebuilds, but nothing said which inputs those had covered ([features/15](bugs/features-15.md)). And it skipped trapped inputs, so the commonest bad deploy had no repair ([adoption/02](bugs/adoption-02.md)).

## The start

| Question | Chosen | Not chosen |
|---|---|---|
| What is recorded? | The location of the copy's first event | The start time. Reaching a time needs an older entry as evidence, and a plain rebuild would pick up a deleted lifetime's callbacks from the same millisecond |
| Where? | In a flagged `NOTE_REPLACED` before the real one. Release 0.3.0 applies it as a no-op, keeps it in extracts and reads past it, so it works from cluster version 4 | A new record type, which clusters at version 4 would never get |
| A later start time than the undone rebuild's | The rewind goes on to that one's start | Refusing. The manual's own repeat of `--since 2h` would then fail |
| A rebuild of release 0.3.0, with no note | The rewind goes on to a put, reset or restore, or through the module's whole history, and is otherwise refused | Stopping at the oldest retained creation. I built that first, and `refusesToUndoARebuildWhoseStartHasExpired` showed it dropping a revived instance's inputs |

## Trapped inputs

A copy runs a trapped input where it arrived. If it does not trap again, the input is *resolved*: its resubmission is skipped, and its dead letter is removed with the replacement. A timer that trapped is resolved unless the copy traps in the same firing, since the copy fires it by its own deadline. That deleted the search for trapped timers and its two refusals.

| Question | Chosen | Not chosen |
|---|---|---|
| Which dead letter did a resubmission run? | Equal inputs are counted by a 64-bit hash, and stand for each other | An id in the resubmission's checkpoint. Existing history has none, and an extract has no sequences |
| An equal dead letter from before the start, resubmitted after the rebuild | The note lists the resolved hashes, so a later rebuild ends them there, and runs that resubmission | Counting alone, which took it for the resolved input's, and lost one |
| A discarded dead letter | It runs, as in a backtest | Skipping it. A tenant whose allowance is full has to discard to take messages again, and would lose the repair |
| Finding the dead letters | One scan of the stream's for each batch that needs it, which then follows additions and removals | An index by key, which every trap would pay for |
| Below cluster version 6 | An instance that needs it is refused | Keeping the old rule beside the new one. A leader of 0.3.0 would drop the applied inputs in its next rebuild, after their dead letters are gone |

A key that gets no instance keeps its dead letters, since only their outputs matter.

## Cost

A note takes about 14 bytes, and 8 more for each resolved input. One key's dead letters are removed in one step, and charged as fuel.

These times are of one key's rebuild in the engine's test fixture, with trivial guests, in the last of three rounds on a shared machine:

| Inputs | That had trapped | Rebuild, ms | Longest turn, ms |
|---|---|---|---|
| 1,000 | None | 3 | 3 |
| 1,000 | All | 6 to 11 | 4 to 9 |
| 65,536 | None | 144 | 10 |
| 65,536 | All, stored | 766 | 68 |
| 65,536 | All, not yet flushed, and first in their queue | 396 | 73 |
| 65,536 | All, not yet flushed, behind another dead letter | 657 | 392 |

In the last case each removal copies a block of `RecentQueue`, on followers too. The case before it took 482 ms until the removal of a queue's first entry stopped copying. The limit of 65,536 for each instance bounds that turn.

On one real node at cluster version 5, release 0.3.0 opened a log with a note, and replayed, backtested and rebuilt across it. This release then rebuilt across that rebuild. The state stayed right.
