# Ends of history

## Problem

Expiry, a missing file, an evicted entry, a restore and a new module id all ended a scan or a copy in the same way, and both then counted as complete: [faults/03](bugs/faults-03.md), [faults/06](bugs/faults-06.md), [suspects/15](bugs/suspects-15.md), and features/[01](bugs/features-01.md), [02](bugs/features-02.md) and [20](bugs/features-20.md).

## Scans

A read now ends with damage, or with the time from which it has passed every entry of its tenant. `BackwardScan` starts with no evidence, and no longer asks for a separate estimate before and after each read.

| Option for the time | Verdict |
|---|---|
| Only the recorded times that the scan has visited | One idle partition, whose oldest entry is hours after the last deleted segment, would refuse the whole stream |
| The highest recorded time of each segment | Exact, but a stored format, and unknown for existing segments |
| **Recorded times, and else the file's time plus the tolerated skew** | Chosen. A tenant that has lost nothing since entry 1 needs no time at all |

## Copies

A damaged extract and an evicted successor are one case: entries were deleted from the WAL, and nothing local leads to the history before them. The gap now extends to the **first retained entry**, and a new chain of copied files starts there.
A reader that finds a chain which starts inside a range of the WAL drops the older entries from its copy of the group's index. All other code then sees an ordinary snapshot's gap. No format changes, and 0.3.0 ignores such files until they expire.

| Option | Verdict |
|---|---|
| Copy one chunk of every partition first | Narrows the race, and repairs no damage |
| Keep each gap's term and segment in the manifest | A format, and again only for suspects/15 |
| Pin the segment until the copy starts | Exceeds `history-mib` |
| Copy only the damaged file's entries | Its groups and indexes are in the part that cannot be read |
| **A new chain at the first retained entry** | Chosen. It copies more than was lost, at most the budget of extracts |

An evicted successor counts only until the replica has stored its completion. Otherwise every restart would copy the extracts again, once the first files have expired.

A round merges the members' extracts over the range that all of them have. That moves the boundaries of chunks, so a source resumes from any later position that it has saved; an exact match would have read its chains from their heads for each chunk.
The first version merged in `HistoryChunk`, which made a cycle of packages.

## Not done

- After a repair or a move, a tenant that has lost older history can be refused a time between that loss and its oldest copied record, since copied extracts have no start time.
- The time of a repair at full size was not measured.
- In one of two runs of suspects/15, a search of the files found the inputs of 2 of 60 keys on two disks, not three. Every rebuild succeeded. A [chunk without a time](bugs/chunk-without-a-time.md) has that effect.
