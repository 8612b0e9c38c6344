# core5/01: a disk that is replaced during a full stop gets no copy of the history

- **Found by:** An independent, model-run test of the core.
- **How it showed:** After two disks were replaced in turn, each during a full stop, a third of the rebuilds failed with `HISTORY_EXPIRED`.
- **Cause:** A leader that did not serve yet sent an empty follower its own log, which lacks the inputs of the time when it was deferred. Only a snapshot starts a copy.
- **Fix:** The empty follower waits for the snapshot while the other voters can establish the leader.
- **Cost and limits:** If the leader needs that follower to commit, it still sends its log.
- **Test:** `HistoryCopyTest.diskThatIsReplacedDuringAFullStopGetsTheInputsOfBothPeers`.
