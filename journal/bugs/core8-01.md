# core8/01, operator8/01, operator8/02: a silent source ends a copy of history

- **Found by:** Independent, model-run tests of the core and of the operator's tools.
- **How it showed:** A source restarted during the rebuild of a disk, or the network failed for 30 s during a move. The copy counted as complete, and up to 259 of 400 rebuilds failed with `HISTORY_EXPIRED`.
- **Cause:** `HistoryCopy` dropped a source after two unanswered requests or one empty answer, and stored chunks without its inputs.
- **Fix:** The copy is suspended while the missing sources may hold both copies of an input. A source that lacks the requested entry says whether it may still get it.
- **Cost and limits:** A rebuilt replica has no older history while a peer with some of its inputs is down. A move with two silent sources settles up to a minute later, and then gives up what only those have.
- **Open:** The loss of inputs at that timeout. A move cannot tell a source that will return from one that is lost, and while it waits, it blocks the repair of the group's other replicas. No fix of it was tried in code.
- **Changed test:** `LocalClusterTest` replaces disks beside a dead node, and expected those copies to end, which was this bug. It now expects them to end once that node is back, and allows them only on a node whose disk was replaced. `ReplacedDiskHistoryTest` replays the copied history.
- **Test:** `HistoryCopyTest.rebuiltReplicaWaitsForTheOnlySourceOfSomeInputs`, `HistoryCopyTest.isolatedReplicaContinuesItsCopyAfterTheOutage`. `HistoryCopyTest.moveGetsTheInputsOfSourcesThatAreSilentForOverAMinute` is an expected failure.
