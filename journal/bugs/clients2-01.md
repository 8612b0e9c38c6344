# A restarted sink read a stale cursor from an isolated broker

Found by an independent, model-run test of the clients and connectors. A consumer got 80 records for 60 outputs.

**Cause.** A deposed leader that is cut off from the controller still reports its own end offset.

**Fix.** `CompactedTopic.readValues` writes a record with `acks=all`, and reads up to it. It replaces a producer or consumer that makes no progress. The first
version waited for that write without a limit, and hung in the test for 8 minutes despite a `delivery.timeout.ms` of 5 s.

**Cost and limits.** One more write at each start. The sink's own producer can still stall beside such a broker: the reproduction killed the sink 7 times after
45 s.

**Test.** `DeposedLeaderTest.compactedTopicReturnsNoStaleValue`.
