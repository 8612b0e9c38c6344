# A compressed backlog exhausted the Kafka source's heap

Found by an independent, model-run test of the connectors and the MQTT examples. 2,000 records of 600 KB ended a source with 1 GiB of heap at every start.

**Cause.** Kafka's fetch limits count compressed bytes, and one poll returned up to 5,000 records.

**Fix.** `max.poll.records` is 16, and `BoundedPoll` repeats polls up to 4 MiB. A thread pauses all partitions at 16 MiB above its buffer. Kafka's
`CompletedFetch.fetchRecords` parses only the records that it returns.

**Cost and limits.** More calls to `poll`. Throughput was not measured again.

**Test.** `SharedPartitionTest.compressedBacklogThatExceedsTheHeapIsRead`.
