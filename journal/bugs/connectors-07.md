# Large records of a refused tenant blocked its Kafka partition

Found by an independent, model-run test of the connectors and the MQTT examples. Three records of 1 MB in three streams held up another tenant until the quota
was raised.

**Cause.** Each refused stream kept one record for its retries, and those filled the partition's share.

**Fix.** Such records take at most a quarter of the share. A stream beyond that keeps none, and reads again when it may send. A tenant's sent records count only
up to its limit.

**Cost and limits.** Each retry of such a stream reads from Kafka.

**Test.** `SharedPartitionTest.largeRefusedRecordsBlockNoOtherTenant`.
