# A loss holds exactly the pipelines that it has cut

## The problem

A forwarded message lives in two partitions. If only its sender loses it, a resend applies it twice; if only its destination does, it is gone ([core/03](bugs/core-03.md)). Deduplicating by input had failed.
Such a pipeline cannot be repaired without the operator, so it must stop.

## Options

| Option | Why not, or why |
|---|---|
| Hold every module that imports `send` | Every script does |
| The catalog records each pair of streams before its first delivery, and a loss holds all pairs. This was the design | Keys spread over all partitions, so any loss holds every pipeline of every tenant, even one that lost nothing. A plain override could hold nothing. And the catalog is usually lost with the partitions, so its pairs may be incomplete |
| The sender keeps the last delivered sequence of each queue, to compare with the destination's mark | Exact, but the comparison needs both sides' tables in one place: pairs times partitions squared |
| Each side keeps a position of the other. Chosen | A history epoch already records the positions that it skips. The catalog passes those ranges around, and each partition searches its own table |

An inconsistency needs one side to have kept what the other lost, so it always has a witness. The destination's mark already held the sender's position. The sender gains a **receipt** with the destination's, stored as a mark with the two streams
exchanged, so storage, quotas and removal needed no new code. The position travels as an extra outcome with the outbox id 0, which 0.2.0 skips.

## What we got wrong on the way

- **A message did not raise its destination's position.** Only new lifetimes and sends did, so a receipt could equal the surviving position. A forwarded message now takes one step.
- **Waiting for every partition stops too much.** One partition whose nodes are all down would have stopped every repaired one. After a round that timed out, a repaired partition runs callbacks, and only its forwarding waits, which keeps the traces intact.
- **A hold is not in force when it commits.** A partition with an older catalog could still apply a message. So a loss counts as checked only after a further round that finds nothing, whose revision every partition has logged.
- **Frames can be late.** A message or an answer from a lost position could arrive after the search. The catalog keeps the ranges, and both are refused.
- **A delayed `tenant accept-loss` would have released a later hold.** It is refused if a check has ended since its change id.
- **An upgrade would have held pipelines for a loss of months ago.** The first round at cluster version 4 only records the epochs.
- **A receipt cannot be refused,** since its messages are applied. A tenant with no room gets one receipt per stream, which any loss breaks.

## Limits

- Messages that were delivered below cluster version 4 have no receipt, so their loss at the destination goes unnoticed unless a later one is lost too.
- A hold can be needless: the answer to a duplicate carries the destination's current position, and a trace that the operator has accepted is found again if the catalog loses that check.

## Cost

A byte per forwarded message in the log, a record of about 20 bytes per acknowledged batch, and 32 bytes of memory per pair of streams and destination partition, which doubles the marks of forwarding. The quota on marks now permits twice as many, to
make room for them. After an override, a repaired partition waits for one heartbeat and two or three rounds before its first callback. An idle cluster has no new message.
With incarnations and pinned certificates, 1,151 lines were added and 208 deleted.

## Tests

The runs with `--data-loss` have a pipeline of three streams, whose gateway keeps resending through each loss. No message may apply twice even if the pipeline is held, and none may stay missing unless it is.

| Planted bug | Seeds with a violation |
|---|---|
| No check, as in 0.2.0 | 16 of 1 to 60, among them 6, 8 and 10 (applied twice), and 22 and 34 (missing) |
| No receipts | 19, 22, 26 and 56 of 1 to 60 |
| A repaired partition does not wait for the check | None of 1 to 60, since the check usually ends first; 10 of 61 to 180, among them 64 and 67. `repairedPartitionForwardsNothingUntilEveryPartitionHasAnswered` always fails |

Without a planted bug, one of 500 seeds failed: the audit sent each message once per round, and one met no leader in 33 attempts. It now retries.

On real processes, the reproduction of core/03 expected the resend to repair both streams, which no design can. Its strict copy resends right after the override, and requires the refusal, both streams held, no count above 2 and a third stream that serves.
It then restores the tenant, resends, and requires the original counts. Its control, in which the accepted loss loses nothing, is unchanged, and nothing is held.

Four real nodes were also upgraded one at a time from 0.2.0 under a pipeline, with a removal and an accepted loss in the mixed cluster, and two nodes going back. Every count stayed exact, and the rise to cluster version 4 held nothing.
The next loss held both streams, and a backup of them restored the hold.
