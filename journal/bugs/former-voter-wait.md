# former-voter-wait: a move waits for former voters that have restarted

- **Found by:** `pawl verify simulate --seed 3061269` at commit 0c5726b8. It is a regression of [core8/01's fix](core8-01.md).
- **How it showed:** Two moves had not settled 60 s after the last fault.
- **Cause:** A replica that has left its group never ends its recovery, so it reported for ever that it might still get more history.
- **Fix:** A copy waits only for current members that report that.
- **Test:** `HistoryCopyTest.moveDoesNotWaitForFormerVotersThatHaveRestarted`.
