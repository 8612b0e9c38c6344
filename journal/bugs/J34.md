# J34: review of other changes to checkers and fault tests

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

An independent, model-run reading of the diffs found two gaps, which are now closed.

| Commit | Change | Verdict |
|---|---|---|
| 1d1fb82 | `MergeProbe` abandons an expired burst | The expiry is legitimate, but the key went unchecked. See [T8](T8.md) |
| 16f1275 | No injected fsync failure reaches spare files | Right for those tests, but nothing replaced the coverage. See [T9](T9.md) |
| 916796d | The torn-tail test fails the sync that has its entry | Stricter: it now always tears the intended commit |
| ea169a8 | A settled status must follow the last change of nodes | Right. The earlier status said nothing about the change, and the timeout is the same |
| 33f2ff0 | The final audit waits for pending changes of instances | Right. The wait now follows the check that the cluster has settled, so it gives that no more time |
| 9bd3813 | `IntakeTest` waits 520 ms for the hold on timers | Follows an intended change. The assertion is the same |
| 0505b22 | New draws in `Scenario` | Adds a workload, and removes none. A seed is valid for one commit, so a bug that a seed found needs a scripted test |

## Changes since b222fc28

A second independent, model-run reading compared four checks with their versions at b222fc28.

| Check | Verdict | Repair |
|---|---|---|
| `InstanceChecker` | Weaker. The exception for an instance that a reset leaves empty is right, but a reset of unknown outcome excused every later one, and a delete ended no excuse | The exception is part of the search for a linearization, so each reset counts once. Two new histories in `InstanceCheckerTest` fail with the earlier checker. A planted bug that keeps every empty instance of a key that was once reset fails 4 of seeds 1 to 20 with either |
| `CatalogServiceTest` | As strict. A further stream's deploy now expects `OUTCOME_UNKNOWN`, as [history/05](history-05.md) intends, and the stream must still exist | None |
| `LocalClusterTest` | Weaker. Damage to the manifests alone met the assertions, so the node could ignore that to its WAL | The log must name a damaged segment first, and no `damaged-N` may remain |
| `ArchitectureTest` | Weaker. All of `server.config` could use the engine | The rule is restored. `HeapPlan` has moved to `dev.pawl.server` |

`VersionRetentionTest` accepted any refusal of a dropped binary. It now requires one exactly if no retained version has the binary's layout. A planted bug that
refuses every dropped binary passes the earlier test, and fails this one.

The tests of engine3/03, engine3/05, engine3/06, versions3/01, versions3/04 and memory3/02 each fail with their fix reverted. Two had gaps: no test passed a
peer's time to the clock, and none counted the steps of a replay after a reset. Each now has one, which fails without its fix.
