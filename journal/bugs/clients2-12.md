# Dead letters of old records expired at once

Found by an independent, model-run test of the clients and connectors. A topic with 7 days of retention had none of 50 dead letters of 8-day-old records.

**Cause.** The copy had the original's timestamp, by which Kafka expires segments.

**Fix.** The copy has the current time, and the original's in the header `pawl-timestamp`.

**Cost and limits.** Readers of that timestamp must use the header.

**Test.** `RecreatedStreamTest.deadLetterOfOldRecordHasTheCurrentTimestamp`.
