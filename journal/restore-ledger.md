# The ledger of erasures and revocations

## The problem

A restore copied its backup as it was. It revived keys that had been erased since ([operator2/09](bugs/operator2-09.md), D17), tokens that another cluster had revoked, and those of [admin6/03](bugs/admin6-03.md).
The last round argued that no fix exists for keys, because any record of an erased key lets someone confirm a guess. That is true, but the key's sequences already stay under the same keyed hash, so the promise had that exception already.

## Where an erasure is recorded

| Option | Why not, or why |
|---|---|
| In the key's partition, in the erasure's own entry | It is atomic, and exactly ordered against the cut. But the rows must outlive their stream and tenant, which no row of a partition does, and the loss of any one partition would leave the ledger incomplete |
| In the catalog, by the client | A client of 0.2.0 would succeed and record nothing, unless its erasures were refused. A tenant's changes of the catalog are limited to 2 per second, which would be the rate of erasures |
| In the catalog, before the partition erases | A cut between the two has the entry and the data, so its restore takes the entry for an old one |
| In the catalog, by the partition's node, between the commit and the answer | Chosen (`ErasureReporter`). Every client is covered. A retry gets the partition's remembered result and passes the same way, so no recovery is needed |

An erasure now needs the catalog's leader. A restored stream keeps its hash function, so the 128-bit digest identifies the key across clusters and restores.

A key that is erased and then used again must survive the restore of a later backup. So a backup reads the ledger **before** its cut, and a restore applies only entries with a higher catalog version. My first plan read it twice, before the cut for the version and at the end for the entries;
one read is enough, since the next backup has the rest. An erasure that overlaps the cut counts as later. Repeating such a cut instead would starve backups under steady erasures.
Versions do not order the entries of another cluster, as after a move and a move back, so those are ordered by time. A vector of versions per tenant would be exact, at the cost of more rows for a case that takes an operator minutes to reach.

Revocations stay in the rows of cluster version 3, which the ledger's copy includes. Those rows already prove their own completeness: each removal records its tenant's id, so a missing or higher id shows an eviction or a removal before version 3.

A model-run test erased a key in a recreated stream, whose hash function differs, and the restore revived the old stream's key under a complete ledger. An entry now has digests of its stream's name and function, and such an erasure makes the ledger incomplete.
Applying it by name was the other option, but the namesake may be another customer, whose erasure must not delete this one's state.

## When to ask for confirmation

The design asked whenever the ledger is not provably complete. That is every restore into a new cluster, since nobody knows what followed the last backup. A question that is always asked carries no information, and it would stop every recovery script that follows the manual of 0.2.0.

| Option | Why not, or why |
|---|---|
| Always ask | See above |
| Never ask, and only suspend tokens | Suspended senders make restored timers report silence after 10 s: a new wrong alert, with exit status 0 |
| Hold timers while a token is suspended | One obsolete token that nobody resumes would stop a tenant's alerts for good |
| Suspend, and ask only if something is known to be at stake | Chosen: the tenant has erased keys before, or a suspended token feeds timers |

Suspension is itself a confirmation, at the moment when the operator can act: erasures can only be repeated after the restore, and no restored token reads anything until `token resume`.

## What remains

- A tenant's first erasure, after the last backup of a cluster that is then lost, is reported only as the ledger's end. The restore has the same inputs with and without it.
- Messages between the cut and the erasure create the key again if they are sent again. The backup's marks lack them, and they cannot be told from messages after the erasure.
- A node whose copy of the catalog is still at cluster version 3 records nothing. That matters only if it also serves the cut of a backup at version 4.

## Cost

One catalog entry and one round trip per erasure. At most 32,768 rows, estimated at 8 MB of heap per node and 2 MB per manifest. A full ledger evicts 1,024 keys at a time from the largest tenants, so a tenant that floods it displaces only itself or a larger one.
A restore reads every later manifest. About 1,120 lines were added outside tests and the simulator, and 76 deleted.

## Tests

`RESTORE_APPLIES_LEDGER` runs in every seed of `--backup`. `RestoreLedgerTest` compares 2,000 histories of erasures, evictions, losses and backups with a model. `BackupLedgerTest` uses real processes.

| Planted bug | Seeds 1 to 12 that caught it |
|---|---|
| The restore ignores erasures, as before | 11, such as seed 9 |
| It applies every entry, also those before the cut | 4, such as seed 2 |
| The backup reads the ledger after its cut | 5, such as seed 1 |
| The node answers without waiting for the catalog | 1, seed 10 |

The probe uses puts, so outputs, dead letters, outboxes and hashes of payloads are checked only by `BackupLedgerTest`. The simulator restores only into the same cluster.

**Cluster-wide tokens after an accepted loss**, a suspected bug, did show. On three processes of 0.2.0, a token was created, backed up and revoked, and the catalog lost all three changes. The restore made it work again.
`BackupLedgerTest.tokensWhoseRevocationsALossMayHaveUndoneReturnSuspended` has the case. A catalog that has lost nothing now restores no cluster-wide token at all, since it still has each one that it has not revoked.

**Changed checks.** The expected failure of admin6/03 required the catalog to remember a revocation that no record shows. It now requires that the catalog does not claim to be complete, and `BackupLedgerTest.tokenThatWasRevokedAndRemovedBeforeClusterVersion3ReturnsSuspended` that the token is refused.
Three tests that use a token in another cluster now resume it first. The reproduction `leads/08` expected a token to work that the later backup shows as revoked. Its strict copy adds a token that is never revoked, and requires that none works before `token resume --all`, and only that one afterwards.
