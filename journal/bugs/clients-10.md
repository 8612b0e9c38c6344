# One tenant took a producer's whole buffer

Found by an independent, model-run test of the clients.

**Symptom.** Sequenced batches of a throttled tenant held 99% of the buffer.

**Cause.** The buffer was shared by source, and each such batch has its own.

**Fix.** It is shared by tenant. The client learns a stream's tenant when it looks the stream up; any other stream has a share of its own.

**Cost and limits.** A stalled source now also delays its tenant's other sources. Each message costs three lookups in a hash map.

**Test.** `ProducerTest.stalledTenantTakesHalfOfTheBufferThroughAnySourcesAndStreams`.
