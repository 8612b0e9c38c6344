# expired-group-truncation: an expired group hid a truncation

- **Found by:** A model-run reproduction of a suspected bug, on real brokers.
- **How it showed:** After an unclean election, retention dropped 10 unread records at reused offsets. A source whose group had expired went on without an error.
- **Cause:** `CheckpointStore.restoreCheckpoint` rewound the checkpoint's copy to the log's start, so nothing validated its leader epoch.
- **Fix:** It validates the copy first, unless it reads from offset 0.
- **Cost:** One more Kafka request for each partition of an expired group.
- **Test:** `UncleanElectionTest.truncationIsReportedAfterTheGroupHasExpired`.
