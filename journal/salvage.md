# An accepted loss salvages a quarantined store

## Problem

A replica whose log lacks an entry that it needs moves its runs to `damaged-N/`, and starts empty for its peers to refill. If the peers were lost too, `--accept-data-loss` restarted the partition empty,
although the runs were intact and lacked only a few rewritten states ([storage6/02](bugs/storage6-02.md)). A single node lost a whole partition in the same way when an entry that it had not flushed was damaged.

## Options

| Option | Result |
|---|---|
| Delete references to the log | Removes the case with three replicas, and the gain of [large values](large-values.md). It leaves the single node's case |
| Keep the store in place, and let the replica count as empty until a leader appears | Covers only entries that are missing at start-up. Damage that a later read finds takes the storage's path into the quarantine. Every election would need a new kind of voter |
| Move the runs back | Needs no space, but a crash before the manifest's commit deletes them as unknown files, and no block is verified |
| **Copy the rows from the quarantine, as a snapshot** | Chosen. It verifies each block, leaves the original, and reuses the install. It needs space for a second copy |

## Design

The salvage replaces one step: where a poll under the override has found every voter empty, and the partition would start again. The election needs every running voter, so it waits while one of them copies.

- **The cut gets a position that no log has.** The first plan kept the store's position. A node that returned with a log through that position would then get no snapshot, and keep the instances that the salvage had deleted. Two salvages at one position would differ in the same way.
  So the term is the epoch's first, which no leader has, and the index is unique per voter and rises with the old one.
- **No entry records the deletions.** The leader must send its store before it can commit anything. Each replica that loads a cut with that term deletes the same instances, through the ordinary `DELETE` record, so counts, timers and pages stay consistent.
  With any other cut, a missing state still stops the node. Release 0.2.0 would stop on a salvaged store too, so this waits for cluster version 4.
- **The list is a file in the quarantine.** Keys in the node's log would outlast an erasure. A dead letter could be resubmitted as a message.

## Not built

A store with a damaged block is not salvaged. Its keys are unknown, so the instances cannot be listed, and the usage, version counts, wake-ups and pages of the partition would need a recount from all rows. Damaged marks or queues would still need a restore.
Referenced entries that are intact are not used, since the log is deleted with the replica. The simulator's runs that lose data flip no bits, so they do not reach a salvage.

## Cost and test

383 lines added and 18 deleted, and no cost without an accepted loss. `SalvageTest` runs whole nodes: with one, two and three damaged replicas, with a node that returns afterwards with its old data, and with a damaged row. It then reads every key under each leader, before and after a flush.
On three real processes, two emptied disks and a damaged log left all 40 idle keys, and a list of the 8 busy ones. With the salvage disabled, the four cases that expect the older keys fail. It replaces `LogReferencesTest.lastReplicaKeepsItsRowsAfterDamageToAReferencedEntry`, which expected the runs to stay in place, and did not read them.
