# A throttled tenant with several streams set its Kafka partition's rate

Found by an independent, model-run test of the connectors and the MQTT examples. Another tenant's record waited for over 40 s behind a backlog in six streams.

**Cause.** The limit on sent bytes was per stream, so several streams filled the buffer while none counted as slow.

**Fix.** The limit is per tenant, and shrinks with the number of slow tenants, down to 1/32 of the share. A tenant's streams take turns.

**Cost and limits.** A slow tenant has fewer records in flight. 32 throttled tenants in one partition can still fill its share with sent records.

**Test.** `SharedPartitionTest.throttledTenantWithManyStreamsDelaysNoOtherTenant`.
