# J34: review of other changes to checkers and fault tests

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

An independent, model-run reading of the diffs found two gaps, which are now closed.

| Commit | Change | Verdict |
|---|---|---|
| 1d1fb82 | `MergeProbe` abandons an expired burst | The expiry is legitimate, but the key went unchecked. See [T8](bug-T8.md) |
| 16f1275 | No injected fsync failure reaches spare files | Right for those tests, but nothing replaced the coverage. See [T9](bug-T9.md) |
| 916796d | The torn-tail test fails the sync that has its entry | Stricter: it now always tears the intended commit |
| ea169a8 | A settled status must follow the last change of nodes | Right. The earlier status said nothing about the change, and the timeout is the same |
| 33f2ff0 | The final audit waits for pending changes of instances | Right. The wait now follows the check that the cluster has settled, so it gives that no more time |
| 9bd3813 | `IntakeTest` waits 520 ms for the hold on timers | Follows an intended change. The assertion is the same |
| 0505b22 | New draws in `Scenario` | Adds a workload, and removes none. A seed is valid for one commit, so a bug that a seed found needs a scripted test |
