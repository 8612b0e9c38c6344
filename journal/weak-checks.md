# Checks that are weaker than they look

A model-run review read the tests that changed in 0.3.0. It found these weak checks, which remain. They come from reading the code: no bug was planted to confirm them.

| Check | Weakness | What it can miss |
|---|---|---|
| The simulator's `HistoryMonitor` | One expired file turns its gap check off for all groups | A gap in a group that has lost nothing to expiry |
| | One `RemoveNodes` lowers the required copies everywhere | An early deletion in a group that the removed node was not in |
| | Wiped replicas stay holders | A deletion that leaves fewer copies than it counts |
| `AvailabilityTest.nodeThatDiesDuringMovesLetsAnotherRestart`, and history11/01's `HistoryCopyWaitTest.partitionResumesIfANodeRestartsSoonAfterTheNewNodeDied` | They kill a process where they rebooted, so the [restart is proven](proven-restarts.md) | A wait after a reboot in those states |
| `SalvageTest` | It has no timers and no crash | Timers that a salvage loses, and an interrupted salvage |
| The simulator | It no longer covers inferred layouts or forced rollbacks | Their bugs beside faults |

Two other findings were acted on:

- Deleted cases of `HistoryCopyTest` are back as expected failures ([omitted-inputs](omitted-inputs.md)).
- `DataLossTest.acceptedLossAppliesNoRemovalThatTheLostSuccessorDidNotApply` asserted nothing after the loss if the successor had applied the removal. "It stays removed" would be wrong: in 8 of the 64 such runs, the loss undoes a removal that was never answered.
  The test now demands that an answered removal stays (37 runs), and that the tenant and its stream stay or go together.

## Checks that their authors changed

A second model-run review, which wrote none of the code, compared five changed checks with their earlier forms.

| Check | As strict as before? | Now |
|---|---|---|
| `SoakTest`'s fixed `core-count=2` | No. On a large host it had covered ten loops, and uncharged-loops was left with no test | A second soak has `core-count=10` on any host, for about 50 s. Only its uncharged heap is an expected failure. That did not show in two runs on a busy machine |
| `ClockJumpTest`'s tolerance of 5 ms | No, though the bug that it looks for is a day. Only the rebooted node has a reason for any error | The other two are exact, and that node has 1 ms |
| `HistoryExtractsTest`'s later read | No. A read that wrongly found nothing was excused if the next one did too | The later read counts only if a file was deleted since the first |
| The test of core2/11 | No: it asserts the new [contract](reused-sequences.md#hashes). After an erasure, a restarted counter without `sequence_epoch` is still answered as a duplicate | Unchanged. The old assertion contradicts the promise that a retry is a duplicate, unless hashes outlast the erasure |
| `MAJORITY_COMMITS`, the catalog's wait for a dead host | It excuses one more case, with the conditions of `MembershipCheck` | Unchanged |
| `MAJORITY_COMMITS`, a joint membership | It was excused always | It is excused only if it was joint within a round trip of a fault, and one half lacks a majority of normal voters |

Seeds 1 to 600 pass with the last rule, and one of them needs the excuse. With a leader that enters joint consensus without a fresh quorum, seed 106 fails; the earlier rule excused it.

`PacedStartsTest` is new: 100 starts must take at least 1.88 s, and took 0.56 s when the endpoint omitted `StartPacer`.

A first attempt gave only one node of the soak ten loops, to save the second run. That node never joined, since `loop-count` must be the same on every node.

The same review read four checks that the last fixes changed, and left them as they are.

| Check | As strict as before? |
|---|---|
| `SourcePositionsTest` allows dead letters beside compaction | No, because the behavior changed: a crash and a compaction now give dead letters of applied records. Three mixes limit them to records that were uncommitted at a crash. The two that also reuse offsets have no limit |
| Both `TestCluster`s run until an override takes effect | Yes for safety. They take the delay from the nodes, so `ProvenRestartTest` is what fixes its length |
| `ProvenRestartTest` freezes the markers' clock in two tests | Yes. They keep their assertions, and a new test has the running clock |
| `moveAfterTheUpgradeDoesNotWaitForTwoDeadSources` | No. Its deaths follow the upgrade; during it, the copy still waits for both sources, which loses nothing |
