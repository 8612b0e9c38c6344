# Removals and erasures after an accepted loss

**Problem.** An accepted loss takes each group back by itself. A partition can have applied a removal that the catalog has lost, and the catalog can have recorded an erasure that a partition has lost.
The first left a stream with some of its keys. The second brought erased data back.

**Decision.** Whichever side survives repeats the change, before any message is applied. It needs cluster version 6.

- A partition logs a note before it drops a stream or module, and when it confirms a revocation or a tenant's removal (`LossNotes`). After a loss of the catalog, `LossChecker` collects the notes, and `UndoneRemovals` repeats them. Only the catalog says that a module was removed, and not reset.
- The ledger has each erasure's position. A partition that has skipped this position searches its instances, dead letters, outputs and history for the digest (`LostErasures`, `ErasedKeySearch`), erases the key, and logs how far it has come, so that a later loss repeats nothing twice.

| Option | Why not |
|---|---|
| Partitions apply only catalog versions that their node has stored | A partition's log also reaches followers that lack the version, so it would need a quorum of each partition to store the catalog first |
| Infer a removal from a stream that a partition lacks | A partition that never had a key of the stream looks the same |
| Let a partition infer from the ids whether a module was reset or removed | Built first. It [erred in both directions](bugs/repeated-module-removal.md) |
| Hold the half-removed stream | The user has asked for the removal, and may have been told that it succeeded |
| Keep erased keys in the ledger, and not their digests | A key is often the personal datum |
| Filter reads by the digest, with no search | Every read would pay, and the rows would stay on disk |

**Cost.** In normal operation, one record of about 12 bytes per removal and partition, in a row of at most 12 KiB. After a loss of the catalog, partitions apply nothing until all have reported, or for 15 s.
A partition that has lost an erasure reads the stream's keys once. If the key has no data there, that includes the tenant's whole history.

## Limits

- A change of which no surviving log has a note is undone as a whole. That includes a revocation, and the deletion of a subscription.
- A partition keeps its last 1,000 or so notes.
- A repeated reset keeps the module's earlier code, since the deploy is lost. Its earlier dead letters cannot be resubmitted.
- A module's removal is repeated as a reset if the catalog has also lost a reset of it, and the module has no first id, as after a restore.
- A partition that reports after the 15 s makes the stream held and not removed, because it may have taken messages since.
- The erased key can be read until the search has found it. A forwarded message to it that a continued sender still has in its outbox is delivered.
