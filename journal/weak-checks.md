# Checks that are weaker than they look

A model-run review read the tests that changed in 0.3.0. It found these weak checks, which remain. They come from reading the code: no bug was planted to confirm them.

| Check | Weakness | What it can miss |
|---|---|---|
| The simulator's `HistoryMonitor` | One expired file turns its gap check off for all groups | A gap in a group that has lost nothing to expiry |
| | One `RemoveNodes` lowers the required copies everywhere | An early deletion in a group that the removed node was not in |
| | Wiped replicas stay holders | A deletion that leaves fewer copies than it counts |
| `AvailabilityRules` | It excuses a joint membership of any age | An outage behind a move that never ends |
| `AvailabilityTest.nodeThatDiesDuringMovesLetsAnotherRestart`, and history11/01's `HistoryCopyWaitTest.partitionResumesIfANodeRestartsSoonAfterTheNewNodeDied` | They kill a process where they rebooted, so the [restart is proven](proven-restarts.md) | A wait after a reboot in those states |
| `SalvageTest` | It has no timers and no crash | Timers that a salvage loses, and an interrupted salvage |
| The simulator | It no longer covers inferred layouts or forced rollbacks | Their bugs beside faults |

Two other findings were acted on:

- Deleted cases of `HistoryCopyTest` are back as expected failures ([omitted-inputs](complete-replicas.md#open-omitted-inputs)).
- `DataLossTest.acceptedLossAppliesNoRemovalThatTheLostSuccessorDidNotApply` asserted nothing after the loss if the successor had applied the removal. "It stays removed" would be wrong: in 8 of the 64 such runs, the loss undoes a removal that was never answered.
  The test now demands that an answered removal stays (37 runs), and that the tenant and its stream stay or go together.
