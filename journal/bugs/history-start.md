# history-start: a history that lacks an entry is reported as whole

- **Found by:** `pawl verify simulate --seed 5009104` at commit 668d491c.
- **How it showed:** `HISTORY_IS_RETAINED`. Node 2 reported the history of tenant 1 in partition 1 as whole, and lacked entry 1313. Its volume had run out of space twice, and it had restarted in between.
- **Cause:** The guess was right. A dump of the replica showed entries 1 to 1309 in 13 copied chunks, none from 1310 to 1831, and the rest. `HistoryCursor.findStartMillisByOwner` looked only at the oldest entry.
  The hole came from the reclaimer: it compared the chunks with the first segment, which was older, and then deleted as many segments as the lack of space asked for, including newer ones than the chunks.
- **State:** Fixed. The seed passes at its commit with the new search alone, and the same numbers of messages and faults.

## The whole kind

Reading every source of the reported time found three more ways to a start that is too early. `HistoryStartTest` has a case for each row, and a property over random snapshots, copies, bursts and backdating. All 15 cases failed before the change.

| Fault | Fix |
|---|---|
| The oldest entry stood for all later ones | The search goes from the newest entry down, through files by their names, with one read for each part in the WAL |
| Segments were deleted before older chunks, which stayed unreachable and used the budget | A round of the reclaimer stops at the date of the oldest chunk |
| A late erasure backdates segments, and their deletion then reported the erasure's time | The time of the next segment that was not backdated. The marker stays one segment longer for this |
| A chunk keeps its source's date, which may be backdated too | Where a gap precedes a readable entry, the start is the time in that entry's header |
| A search that met damage answered with the start of the WAL, which is 0 on a new replica | It answers with the present |

The header's time cannot replace the dates everywhere. In a partition with few entries, the oldest one may be hours after the last deleted segment, and `history_start` is the maximum over all partitions.

The simulator checks only the claim that a history is whole, since its nodes' clocks differ from their leaders'. The property checks the time too.
