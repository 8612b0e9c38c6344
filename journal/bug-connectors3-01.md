# A crash made the first records of a new stream dead letters

Found by an independent, model-run test of the fixes to the Kafka connectors. A stream was created after a record had named it. Five saves later, the source got SIGKILL, and all 200
records that arrived while it was down became `OUTCOME_UNKNOWN` dead letters. Build b222fc28 applied them.

**Cause.** A partition bound a new stream only at its first record for it. Until then, a crash left open whether records had gone to the name's earlier stream.

**Fix.** Each source thread lists the streams every 5 s, and binds those that are new under a known name. Marking idle names in Kafka was rejected without a trial: it costs
two writes for each pause of each stream and partition.

**Cost and limits.** One `ListStreams` per thread every 5 s, for all reachable tenants unless `--stream` is used. A stream that is created in the last 5 s before the crash,
or while the source is down, still gets these dead letters, as docs/kafka.md says.

**Test.** `RecreatedStreamTest.streamThatWasCreatedBeforeACrashGetsItsFirstRecords`.
`streamThatWasCreatedAfterACrashGetsItsFirstRecords` is an expected failure for the remainder.
