# A sole voter waits for the frame that confirms its commit

## Problem

Recovery takes the first invalid frame for damage only if a later frame says that it was synced. An idle writer adds that frame after 100 ms. A single node that lost power within that time, and whose last frame was then damaged,
dropped acknowledged entries and reported nothing ([D26](bugs/D26.md)).

That note held that no fix exists, since a second sync "would only move the problem to the sector of that proof". This is wrong. Damage to only the proof loses no entry, and damage to only the data is reported. It takes two damaged blocks to hide a loss.

## Options

| Option | Result |
|---|---|
| The restart marker in shared memory | Covers a killed process, but not a power loss |
| Confirm every commit on every node | A second fsync in each acknowledgement of every cluster. Replicated groups gain nothing, since they treat each restart as a possible loss |
| Let the next frame with data confirm the last | Saves the empty frame under load, but the commit pacer delays that frame by up to 4 ms, and an idle writer needs the empty one anyway. Not built |
| **An empty frame, only for a sync that covers a group with one voter** | Chosen. Replicated clusters are unchanged |

The frames of one large commit still overlap, and share one confirming frame. On a full disk the writer waits for that block, where the idle mark is omitted.

## Cost

A second fsync and 4 KiB of WAL per commit, for groups with one voter. No format changes: the frame is the idle mark that 0.2.0 writes.
On one node, `zipf` at 30,000 messages/s wrote 380 disk bytes per message instead of 332, in one run each on a loaded machine. The change adds about 60 lines.

## Test

`SoleVoterDamageTest` cuts the power at the 1st to 12th acknowledgement, and restarts once for a flipped bit in each block of each WAL file: in the stamp, the checksum and the first record. The entry must be there, or the replica must be flagged.
With the confirmation disabled, all 12 cases fail.
