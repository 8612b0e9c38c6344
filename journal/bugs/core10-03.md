# core10/03, core10/06: a short outage of a new replica settles its move

- **Found by:** An independent, model-run test of the durability of inputs.
- **How it showed:** The new node of a drain was paused or restarted for 3 s during its copy of history. After the loss of one other disk, 13 to 15 of 40 rebuilds failed (03). When two nodes were replaced and each new one was paused once, 10 of 10 failed with no disk lost (06).
- **Cause:** `Controller` took 2 s of silence for the end of the copy. The move settled, the former replica was deleted, and the group's next move could start.
- **Fix:** A move waits until each new replica has reported a complete copy, or its node has been silent for `replace-after-seconds`. Removing that node still changes the move's target at once.
- **Cost:** A move whose new node dies settles after `replace-after-seconds` (25 s) instead of 2 s. Until then, its group cannot demote that replica.
- **Open:** After a longer outage, the move still settles without the copy. The controller cannot tell that node from a lost one, for which a drain or a removal must not wait for ever. Keeping the former replica until a repair has replaced the dead node was not tried in code.
- **Changed script:** That of 06 slows the first copy to minutes and expects the second move to start meanwhile. The rerun ends that delay 7 s after the pause.
- **Test:** `HistoryCopyWaitTest.shortOutageOfTheNewNodeKeepsTheFormerReplica`, `HistoryCopyWaitTest.removalEndsWhenTheNewNodeDiesDuringItsCopy`. `HistoryCopyWaitTest.outageOfTheNewNodeBeyondTheReplacementTimeoutKeepsTheFormerReplica` is an expected failure.
