# The source took an isolated broker's answer for a truncation

Found by an independent, model-run test of the clients and connectors. 100 applied records became dead letters, although Kafka had lost nothing.

**Cause.** A leader that has not reached the requested epoch gives an undefined answer, which became position 0.

**Fix.** That answer stays unknown. The stream retries after its backoff, and the validation of a checkpoint asks again through new consumers for 90 s.

**Cost and limits.** The stream waits while only the deposed leader answers.

**Test.** `DeposedLeaderTest.currentEpochIsNotReportedAsLost`.
