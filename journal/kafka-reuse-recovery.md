# Recovering from reused offsets without knowing where the loss began

## Problem

The manual had the operator find the first new record by its timestamp. Producers set those, so the reset passed every record that was retried during the outage ([assumptions/09](bugs/assumptions-09.md)).
The source knows only that the loss began between the last sample that matches and the first that does not.

| Option, on paper | Verdict |
|---|---|
| Keep the advice for `LogAppendTime` only | Leaves the default without a way |
| Reset to the last matching sample, and delete the source | Applies the surviving records after it twice |
| Continue without an error, as after an unclean election | Safe, but a restored cluster may reuse millions of offsets, and an operator who knows the exact one can have them all applied |
| **Stop with an error that names a safe offset. After a reset, the marks stay, and what a lost one covers is a dead letter** | Chosen. The exact way remains, with the broker's `logEndOffset` as its source |

## Design

A reset erases only the offset's metadata, and the next commit hides that it happened. So the source stores the leader epoch of the reset in its topic of copies, and `LostMarks` accepts lost marks up to that epoch.
A reset for another reason accepts them too. That turns an error into dead letters, and skips nothing. A reset now keeps the samples that still match, so one to a lower offset makes no more dead letters.

Each lost mark would cause a second read of its own, with a backoff of up to 5 s. So the first one makes the stream verify all marks that have skipped a record.

## What the model found

`SourcePositionsTest` now follows each error's advice, in two mixes. Seed 2283 of `REUSED_AND_RESET` skipped two records: after a rewind, the settled end still covered transaction markers beyond the last sample, whose offsets had new records.
The first verification of a log now lowers it, whatever caused the rewind.
