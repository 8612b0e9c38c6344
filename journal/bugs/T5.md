# T5: the simulator excused failed replays too widely

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** Pipeline, backup and rollout runs accepted any `HISTORY_EXPIRED`, `HISTORY_DAMAGED` or timeout. In the default run, one entry without inputs excused every gap of its partition.

**Now.** The final replays of these four modes use `ReplayCoverage`, which retries until it has an answer. Damage needs a flipped bit. A gap needs an entry with that key whose inputs no
voter holds. An empty history needs a voter whose log no longer starts at index 1.

| Planted bug | Seeds | Failed before | Fail now |
|---|---|---|---|
| Every replay reports damage | Pipeline, 1 to 6 | 0 | 4 |
| `InstanceHistory` ignores every entry | Default, 1 to 12 | 0 | 1 |

**Pages.** No simulated replay had a replay id. Now three in four do, and all use the client library's retries, with late and repeated attempts. Few replays last
for a second page, so a default run ends with six during which all disks hang for 300 ms. With a planted bug that skips a callback after each page, the
earlier simulator fails none of seeds 1 to 12, and this one 5 of seeds 1 to 6.

**Early deletion.** If the storage deleted history early, the logs still excused the replay. Now `RetentionMonitor` checks each removal of a segment or copied chunk against the sizes and times of the
simulated disk's files (`HISTORY_IS_RETAINED`). It skips a disk that has lacked space, and allows for the clock errors of the run.

| Planted bug | Seeds | Fail now |
|---|---|---|
| An eighth of the size budget | Default, 1 to 12 | 6 |
| A thousandth of the age | Default, 1 to 12 | 2 |

It also found a real bug, in backup seed 25: chunks that were imported twice counted twice, so history went early. d4001eeb ends those repeated imports.
- **A false alarm of the new check:** Seeds 3061006 and 3061350 at commit 0c5726b8 flipped a bit in one of the newest segments. Recovery moved those to `damaged-N/`, as documented, and `HISTORY_IS_RETAINED` took that for early expiry. It now exempts only the move of a segment to `damaged-N/`, while an older one with a marker of lost commits still exists. At first it exempted a deletion and a recycling too, which `RetentionMonitorTest` shows.
