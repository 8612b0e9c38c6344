# One tenant's send token stopped the shared Kafka source

Found by an independent, model-run test of the connectors and the MQTT examples. A tenant sent under the connector's source name, and the source exited with
`SOURCE_MISMATCH` at every start.

**Cause.** A mark's checksum, which a tenant can write, was taken as proof that the topic was recreated.

**Fix.** With routing by header or key prefix, the mismatch holds back only that stream, and the log names `pawl source delete`. The checkpoint's topic id still
ends the source for a recreated topic.

**Cost and limits.** The stream holds back the group's offset, as any refused one does. A recreated topic of which Kafka has no checkpoint at all is reported
per stream, with no exit. A forged mark with the topic's own checksum can still cause one `CURSOR_EXPIRED` for a name that first started above offset 0, which a
reset ends.

**Test.** `SharedPartitionTest.foreignMarkStopsOnlyItsOwnStream`.
