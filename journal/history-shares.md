# Shares of history

## Problem

All tenants share the WAL's segments, and the oldest went first. In tenant/07, 600 MB from one tenant evicted another's ten messages after a minute, and its replay failed with `HISTORY_EXPIRED`.

## Design

- Before a segment is deleted for space, the reclaimer copies the records of **light** tenants to **extracts**. The storage knows only owners and a `HistorySplitter`; the engine's `TenantExtracts` knows the records.
- A tenant's sections form a **chain**, newest first, and the manifest has its head. A tenant loses the head when a segment goes that may have had records of it which were not copied. A reader stops at the first missing link.
  So no filtered history can pass for a whole one, whichever file is deleted or lost, and in whatever order. A manifest that does not reach the first segment is discarded.
- Only a visitor that names its tenant gets extracts. Peers, `HistoryCopy` and fetches never see one.
- An extracted entry carries its **ordinal**, and is checked against the group's `LogState` when it is read. That excludes replaced entries, relocated ones, those before a snapshot's gap and those of a deleted group, with no knowledge of commits in the reclaimer.
- An extract is an ordinary entry after the list of its records' original indexes, so derived random values stay the same.
- Cluster version 4 installs the splitter. 0.2.0 would ignore the files, and so keep erased data for ever.

## Options

They were compared on paper, except for the chosen one.

| Option | Verdict |
|---|---|
| Filtered chunks in `HistoryArchive` | Peers would copy them, but a chunk has every index and belongs to one group: 240 synced files for each segment, even when no light tenant wrote in it |
| A file for each tenant and segment | No rewriting, but thousands of synced files for each segment |
| Decide from the deleted segment alone | Needs no counters, but cannot tell a quiet tenant that was alone in the segment from a steady single tenant, and reads every segment |
| Light means below the largest tenant | With 3,000 equal tenants and a slightly larger one, it copies everything |
| Validate by index and term | An abandoned relocation leaves a later copy of an entry, which would make the chain seem to reach further back than it does |
| **Counters on the writer thread; the smallest tenants up to an eighth of the WAL, less those within a factor of 2 of the next** | Chosen. The factor keeps an arbitrary eighth of equal tenants from being copied |

Extracts have a quarter of the budget. Without a second rule, a steady light tenant would fill that and evict a lighter one, which is the same bug. So a compaction drops the oldest sections of tenants above half of an equal share, and frees a quarter at a time.
The tenants that stay in a rewritten file are charged its new size. Charged the old one, the lightest tenant seemed to exceed its share and lost its sections next.

## Cost

The real splitter and storage on a simulated disk: 400,000 messages/s of 100 bytes for 6 simulated seconds, 240 groups, `history-mib=64`. Extracts count the manifest and rewrites, in whole blocks.

| Tenants | WAL bytes | Extract bytes |
|---|---|---|
| 1 | 367,583,232 | 4,096 |
| 3,000 equal | 381,407,232 | 4,096 |
| 3,000, Zipf | 374,497,280 | 8,441,856 (2.3%) |

The 4,096 bytes are the first manifest. Measuring took 36 to 78 ns of the writer thread's CPU time per message, on a loaded machine: about 3% of a core at that rate. Throughput on real disks was not measured.
A single tenant whose commits are mostly padding is light, and gets a longer history for at most an eighth more bytes. After a restart, segments from before it are read whatever they hold, since the counters are not stored.
The WAL's measured size starts at its recovered size. When it started at 0, the first tenant to write after a restart was heavy, and a rolling restart dropped its extracts on every node.
The tenant that filled those segments has no counter then, so its records are copied, and compaction drops them first.
A rebuild walks the chain from its head for each chunk that it reads, which is quadratic in a long chain. The main sources gain 1769 lines and lose 90.

## Tests

`HistoryExtractsTest` compares reads in both directions with a model, through power losses, replaced entries, snapshots, deleted groups and lost files. `HistoryShareTest` compares replays and rebuilds before and after a burst, with a put and derived random values.
In the simulator, `TenantHistoryMonitor` compares each voter's history of each tenant with the events that were appended. Its first version failed 4 of 100 seeds by its own fault: it ignored visited entries that were no commands, and so missed that one had replaced an uncommitted command.
Seed 233 then violated `HISTORY_IS_RETAINED`: the last chain ended, and its files were deleted before the segment whose excess they had caused. They now go after it.
Backup seed 5002655 violated it without extracts. Recovery counts a sealed segment's whole file, and kept that size after the file was trimmed, so history was deleted early. The trimmer now lowers it (`SegmentExpiryTest`).

| Planted bug | Fails |
|---|---|
| No extracts, as before | tenant/07 and `HistoryShareTest` |
| A tenant that is no longer light keeps its chain | `REPLAY_MATCHES`: seeds 7, 8, 13, 16, 23, 25 and 33 of 40. Seeds 20 and 30 fail other invariants |
| An extract forgets its records' indexes | `REPLAY_MATCHES`: 34 of 60 seeds, such as 48, 59 and 60 |
| A chain claims to start at the beginning | `HISTORY_IS_RETAINED`: 16 of 60 seeds, such as 53, 55 and 60 |

## Open

The first of these is [fixed since](moved-history.md).

Extracts stay on their node (moved-history). A replica that is moved or gets a snapshot copies only the shared history, and a burst then evicts those chunks without extraction. The answer is `HISTORY_EXPIRED`, never a wrong state.
Ordinals are local, so a copy would need a request by tenant, and sections that are linked by index and term, as chunks are.
For a group whose log has had a gap or over 64 terms, `history_start` ignores the extracts, because the time of the gap is not stored.
