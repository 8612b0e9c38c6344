# A delayed commit request made the sink repeat outputs

Found by an independent, model-run test of the clients and connectors. Below `transaction.version=2`, a consumer got 35,360 records for 35,128 outputs.

**Cause.** The late request committed a part of the next transaction, without its cursor.

**Fix.** The sink skips the outputs that its topic already has (see [bug-clients2-15.md](clients2-15.md)). It keeps their exact ids, since the committed
part is a prefix only within each Kafka partition.

**Cost and limits.** See there. A delayed *abort* request is not covered, and was not reproduced.

**Test.** `SinkRecoveryTest.outputThatWasCommittedWithoutItsCursorIsNotRepeated`.
