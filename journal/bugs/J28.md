# Two error paths could hide a divergence of replicas

- **Found by** an independent, model-run reading of the journal.
- **Symptom.** A replica skipped an entry of an unknown type that a test had written to its log. No input is known that reaches either path.
- **Cause.** Only commands were checked. And an exception from applying a leader's own malformed record was answered as a client's malformed frame.
- **Fix.** Both stop the node with an error that names the type.
- **Cost and limits.** None.
- **Test.** `ReplicaHostTest.entryOfAnUnknownTypeIsNotSkipped` and `VersionsTest.malformedRecordIsNotReportedAsMalformedInput`.
