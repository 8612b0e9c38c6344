# T5: the simulator excused failed replays too widely

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** Pipeline, backup and rollout runs accepted any `HISTORY_EXPIRED`, `HISTORY_DAMAGED` or timeout. In the default run, one entry without inputs excused every gap of its partition.

**Now.** The final replays of these four modes use `ReplayCoverage`, which retries until it has an answer. Damage needs a flipped bit. A gap needs an entry with that key whose inputs no
voter holds. An empty history needs a voter whose log no longer starts at index 1.

| Planted bug | Seeds | Failed before | Fail now |
|---|---|---|---|
| Every replay reports damage | Pipeline, 1 to 6 | 0 | 4 |
| `InstanceHistory` ignores every entry | Default, 1 to 12 | 0 | 1 |

**Not done.** If the storage deleted history early, the logs would still excuse the replay. Only the storage's own tests check its budgets.
