# Extracts move with their partition

## Problem

A light tenant's [extracts](history-shares.md) stayed on their node. A new replica copied only whole entries, and a burst evicted those chunks without extraction. Replacing three disks in turn therefore lost all history that a burst had passed over.

## Design

- A chunk may be a `ChunkExtract`: the light owners' parts of a range of one group's entries, the terms of that range, and for each owner the index from which it is complete. It is named by index and term as any chunk is.
  So the search for gaps, the request, the round, the chain of files and their expiry are the existing ones. A source answers with an extract where it has no whole entries, and a round prefers whole ones.
- `ExtractExporter` makes one from the node's own extracts, by following all owners' chains at once. It saves its position, so that a copy reads each file about once, and a request that timed out is answered at once when it is repeated.
- A copied chunk that goes for its size becomes an extract, and so does one that arrives over the budget (`ArchiveReclaimer`). These have their own quarter of the budget, with the same rule of equal shares.

## The hard part

A read for a quiet tenant crosses entries that the new replica wrote to its WAL and has since deleted. Until now, only an older part of that tenant proved that none was missing. A quiet tenant has no such part, and neither has one whose parts were dropped.

| Option | Verdict |
|---|---|
| An empty part for each tenant with copied history, at the range's first entry | The reclaimer would have to know those tenants, which means reading every chunk |
| Drop a tenant's copied parts at any local loss | The expiry of a segment from before the move would drop all of them |
| Compare the dates of the loss and of the file | A step of the clock would give a rebuild with missing inputs |
| **The manifest has the segment from which each tenant has lost nothing, and a chunk's name has the segment of its successor** | Chosen. A file whose segment is beyond the WAL's end is deleted at the start, since lost numbers are used again |

A request for each tenant, which the earlier entry proposed, would read the node's extracts once per tenant and group.

## Cost and limits

The first extract and the evicted first entry are [fixed since](history-ends.md).

- A source reads its extracts once for each group that is copied, since they are not indexed by group. That was not timed.
- A node with copied files writes the manifest for each segment that it deletes.
- Each evicted chunk leaves a file of at least 4 KiB, even without parts. On real processes, 64 MiB of chunks left about 200.
- A round takes the first extract that it gets. A tenant that was heavy only on that source gets no history from the others.
- Chunks from before cluster version 4 leave no extract. A copy ends if the replica's first own entry is evicted before the first chunk arrives.
- `history_start` ignores copied extracts, so it is later than it could be.

## Tests

`newReplicaCopiesTheHistoryOfALightOwner` passes unchanged. `everyReadAfterMovesHasAllPartsFromItsOldestOn` compares reads in both directions with a model, through moves to new and former nodes, restarts, heavy phases and lost files.
Its first version demanded that an ascending read reaches the end from wherever it can start. A copied file may outlast newer parts, so it demands that only from the oldest part that a descending read finds. The tests without moves keep the stronger check.

The simulator's `TenantHistoryMonitor` failed 3 of 200 seeds by its own fault. It expected every entry that the replica had ever appended, including uncommitted ones before a snapshot, which a whole chunk had hidden.
It now follows the terms back from the last entry. That is stricter too, since it expects the entries that a replica has only copied.

| Planted bug | Fails |
|---|---|
| A read crosses deleted entries although the tenant has lost some | All 12 seeds of the property. Simulator seeds 6, 19, 23, 31 and 33 of 60 |
| An evicted chunk claims that its heavy tenants have no parts | 11 seeds of the property |
| A source claims that every tenant is complete | All 12 seeds, and `ownerThatWasHeavyAfterAMoveGetsNoOlderParts` |

The main sources gain 1,179 lines and lose 182.

On real processes, with `history-mib=64`, a tenant's 63 instances were rebuilt after a burst of 150 MB, after all three disks were replaced, after another burst, and after replacing them again. The bursting tenant's rebuild failed each time, as it should.
