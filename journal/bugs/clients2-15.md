# The sink repeated outputs after its cursor topic lost a transaction

Found by an independent, model-run test of the clients and connectors. A consumer got 80 records for 60 outputs.

**Cause.** The sink checked that its last records exist, but not that none follow them.

**Fix.** Records have the header `pawl-sink`, and each transaction stores the topic's end offsets. At its start and after an election, the sink reads on from
those, and skips the `WrittenOutputs` that it finds.

**Cost and limits.** That read includes other producers' records since the sink's last transaction. Not covered: the loss of the whole cursor topic, which looks
like a new name.

**Test.** `SinkRecoveryTest.outputsAreNotRepeatedAfterTheCursorTopicLosesItsEnd`.
