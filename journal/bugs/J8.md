# Kafka keeps no evidence of some truncations

This limit is known from the work on [the source's continuity](../kafka-continuity.md). A source stops at offset C of leader epoch E. Two things can happen while
it is down:

In the first, there is a clean election, and retention drops every record before C. Nothing is unread.

In the second, an unclean election truncates the log to B, below C. New records fill it up to C, and retention drops every record before C. The records from B
to C are lost unread.

Both leave a log that starts at C, with the same later records. Kafka forgets an epoch with its last retained record, so both answer that E ended at C. The
checkpoint and Pawl's marks are the same too. No source can therefore tell them apart, and the records cannot be recovered.

The only alternative is to report both. The first happens to every idle partition whose broker restarts while the source is down, so the source would then
refuse to start after ordinary maintenance, also where unclean elections are off. That was not done. If retention passes C by even one record, the source
reports `CURSOR_EXPIRED`.

`UncleanElectionTest.truncationIsReportedAfterRetentionHasReachedTheCheckpoint`, an expected failure, shows the second case on real brokers.

Fixed in 0.3.0: see [kafka-positions-by-content](../kafka-positions-by-content.md).
