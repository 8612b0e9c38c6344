# A crash made the first records of a new stream dead letters

Found by an independent, model-run test of the fixes to the Kafka connectors. A stream was created after a record had named it. Five saves later, the source got SIGKILL, and all 200
records that arrived while it was down became `OUTCOME_UNKNOWN` dead letters. Build b222fc28 applied them.

**Cause.** Nothing bounded what a crashed source had delivered, so every record up to the log's end at the restart might have gone to the name's earlier stream.

**Fix.** A source stores a `DeliveryLimit` for each partition before it delivers a record below it. It also lists the streams every 5 s, and binds those that are new under a known name. It does that only after
a commit, which an expelled member cannot make; that order has no test.

**Cost.** Up to 20 small writes per second and partition. A record waits for up to 50 ms and one write, and delivery stops while `pawl-offsets-NAME` is unavailable. Throughput was not measured again.

**Tests.** `RecreatedStreamTest.streamThatWasCreatedAfterACrashGetsItsFirstRecords`, `streamThatWasRecreatedAfterACrashGetsOnlyItsOwnRecords` and `recordIsNotDeliveredUnlessItsDeliveryLimitIsStored`.
