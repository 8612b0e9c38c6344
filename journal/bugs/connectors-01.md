# A refused tenant's burst blocked its Kafka partition after a restart

Found by an independent, model-run test of the connectors and the MQTT examples. Another tenant's record was not applied in 45 s.

**Cause.** The buffer dropped a refused stream's records only if it knew a second stream. After a restart, the first records are all the refused tenant's.

**Fix.** Every routing but `--stream` drops them.

**Cost and limits.** A lone refused tenant's records are read twice.

**Test.** `SharedPartitionTest.refusedBurstAtTheCommittedOffsetBlocksNoOtherTenant`.
