# Suspected bugs of the Kafka source

An independent, model-run test of the connectors listed these, mostly from reading the code.

| Suspicion | Result |
|---|---|
| A `--stream` source exits with `NOT_FOUND` if its tenant is missing at a restore | Real: `fetchLowestMark` threw. The source now keeps its history id, and asks again. Test: `RestoredSourceTest.sourceWaitsForItsRemovedStreamWhileAnotherTenantIsRestored` |
| SIGTERM gives up silently | See [bug-clients2-04.md](clients2-04.md) |
| A dead letter applies later | See [bug-clients2-03.md](clients2-03.md) |
| With a stale copy, a backward reset counts as a skip, so a restore omits records | A restore now reports records before a skip, as in [bug-clients2-05.md](clients2-05.md), and a lower reset reads them. Not reproduced |
| A skip made under 0.1.0 is forgotten | That release stored no skip, so it cannot be recovered. A second read may apply those records, once |
| An out-of-range error during an assignment is swallowed | By reading, real. It now ends the source, which can be restarted. It needs retention between two requests, and has no test |
| An expired group hides a truncation | Real: see [bug-expired-group-truncation.md](expired-group-truncation.md) |
| An expelled member goes on delivering | Real: see [bug-expelled-member.md](expelled-member.md) |
| `--to-earliest` accepts another partition's expiry | By reading, it does, as every forward reset skips records, and docs/kafka.md now says so. After a restore, that partition's own error covers the expired range. Not run |
| The routing changes under one name | docs/kafka.md forbids it, and nothing checks it. By reading, a second read can apply a record again if its stream or key has changed. Not run |
| The name is used with another Kafka cluster | By reading, the topic's id differs, so a mirrored offset or any mark gives `SOURCE_MISMATCH`, as for a recreated topic. Not run |
