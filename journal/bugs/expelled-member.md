# expelled-member: an expelled source filled a recreated stream

- **Found by:** A model-run reproduction of a suspected bug, on two brokers and two sources.
- **How it showed:** One source was cut off from the group's coordinator. The other took its partition and applied 100 records, and the stream was recreated. The first source then applied those 100 to the new stream.
- **Cause:** After each commit's timeout it delivered for another second, and bound the new stream at its own outdated progress.
- **Fix:** From a commit that times out or is refused, other than for a rebalance, a source delivers nothing until one succeeds.
- **Cost:** No delivery while the coordinator is unavailable, where it was 1 s in every 61.
- **Limits:** Kafka does not fence the writes to `pawl-offsets-NAME`. A process that is paused right after a commit still runs for up to 1 s, or for one step if the pause exceeded `session.timeout.ms` ([kafka9/01](kafka9-01.md)).
  `StreamBindingsTest.pausedOwnerBindsNoStreamAtItsOutdatedProgress` is expected to fail.
- **Test:** `ExpelledMemberTest.memberDeliversNothingFromAFailedCommitUntilOneSucceeds`.

Fixed in 0.3.0: see [kafka-bindings-in-pawl](../kafka-bindings-in-pawl.md).
