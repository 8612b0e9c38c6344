# outage-note-restart: a restart of all nodes shortens the hold of timers

- **Found by:** A model-run test of a limit that [core5/04](core5-04.md) had recorded.
- **How it showed:** A stream took no message for 45 s, while another tenant wrote to its partition. All three nodes were then killed and restarted. Its timer waited 7.8 s, about as long as the restart took, instead of 10 s. Without the restart it waited 9.9 s.
- **Cause:** `OutageNotes` were only in memory, and a restart does not apply the entries before the last flush.
- **Fix:** The partition's header row ends with the open outages and unfinished holds. The timer now waits 9.8 s after a restart of 3.4 s.
- **Cost and limits:** About 10 bytes in the header for each stream in an outage or a hold, and otherwise none. The format's version stays: on real processes, build b222fc28 ran on such a store, and this build after it. A flush by that build drops the notes. A note that it never closed causes one hold of at most 10 s.
- **Test:** `TimeTest.newLeaderHoldsTimersForTheOutageOfAStream`, `TimeTest.flushAndRestartKeepTheHoldOfAPartition`, `TimeTest.flushAndRestartDoNotRepeatAFinishedHold`.
