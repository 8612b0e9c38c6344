# New ranges of seeds for release 0.3.0

Each mechanism of this release had run only a few hundred seeds. The goal was 20,000 new default seeds, and 1,000 in each other mode, with no violation. **It was not met.**
A seed took 1.3 to 2.7 s of CPU on a loaded machine, compilation included. The ranges lie between 5000000 and 5013800. A cell has the number of seeds, and that of violations in parentheses.

| Commit | Default | `--data-loss` | `--pipeline` | `--backup` | `--rollout` |
|---|---|---|---|---|---|
| 0f8c495f | | 250 | | | |
| 69ed1aae | 1,500 (1) | 250 | 500 | 500 (3) | 250 |
| e3b29caf | 1,000 (2) | 250 | 250 | | 250 |
| 668d491c | 1,000 (6) | 250 | 250 (1) | 250 (1) | 250 |
| c0c3f8fe | | | | 250 (2) | |
| 197fda22, with the fixes below | 800 | | | 500 | |
| All | 4,300 (9) | 1,000 | 1,000 (1) | 1,500 (6) | 750 |

| Violation | Seeds | Outcome |
|---|---|---|
| `RESTORE_APPLIES_LEDGER` | `--backup` 5002615, 5002745, 5011549, 5011600 | [Fixed](bugs/earlier-erasure-repeated.md). The last two precede the fix, and were not traced |
| `INPUTS_ON_TWO_DISKS` | 5003301, 5009387 | [Fixed](bugs/log-ends-at-snapshot.md). The second trace has the same shape, and was not traced further |
| `HISTORY_IS_RETAINED`, a file removed just below the budget | `--backup` 5002655, 5008650; `--pipeline` 5010639; 5009343, 5009344, 5011155, 5011237 | The first was fixed in bba9f944. The others precede that commit, and were not traced |
| `HISTORY_IS_RETAINED`, a wrong start | 5009104 | [Fixed](bugs/history-start.md) |
| `MAJORITY_COMMITS` | 5008067, 5008422 | The check changed |

**The changed check.** In both seeds, two of the catalog's three voters lost their restart markers beside a dead learner that hosted a partition. They may be former voters on old disks, so they [wait for every host](obsolete-memberships.md).
That wait is deliberate, and is part of D4, but the list of exceptions lacked it. `AvailabilityRules` now excuses it, if fewer than five members with a catalog run. Both seeds pass with that rule at their commit, e3b29caf.

**A wrong setting.** The first runs used the parallel collector together with the launcher's `MaxGCPauseMillis=20`. It shrank the young generation until two thirds of the time went to collections.

## With blobs and slices

Build ebce30a9 had no violation in 500 default seeds from 9100001, 2,000 from 9600001, 200 `--data-loss` from 9200001, 150 `--pipeline` from 9300001, 150 `--backup` from 9400001 and 80 `--rollout` from 9500001.

## The final code of 0.3.0

Build 8a654691 had no violation in 5,000 default seeds from 12000000, 1,500 `--data-loss` from 13000000, 1,500 `--backup` from 13100000, 1,500 `--pipeline` from 13200000 and 1,250 `--rollout` from 13300000. The goal was 20,000, and 3,000 in each other mode.
