# The HTTP API

**Problem.** Serve HTTP from a node's own process without a second authorization path, without blocking its network threads, and without letting
a caller exhaust its heap, which ends the process.

**Forwarding.** Each request goes through the Java client with the caller's token. That costs a loopback hop, and threads and connections per
token, so a node caches 128 clients and closes idle ones. One shared operator client would be cheaper for thousands of active tokens, but it would
need its own copy of every permission check. It was not built.

**Threads.** Each connection has a virtual thread that pulls from a Netty channel with automatic reads off. Netty's `HttpObjectAggregator` was ruled
out because it buffers a whole body before the token is checked.

**Output streams.** A consumer held one page per partition: 240 pages of 256 KiB are 60 MiB for each slow reader. `ConsumerOptions.bufferBytes`
discards pages beyond a limit and reads them again, which trades repeated reads under a backlog for bounded memory. Every event carries a whole
cursor, of more than one character per partition, because `EventSource` may resume after any event.

**Statuses.** `OUTCOME_UNKNOWN` is 504, because proxies and HTTP libraries may repeat a request after 503.

**Ports.** A local cluster takes free ports for HTTP. A fixed offset from `--base-port` would collide with a second cluster at that offset.

**Not measured.** Throughput and latency of this API have no figures yet. Each send looks its stream up at the catalog's leader, which is the first
candidate for a cache.

**Checked by hand**, on three nodes with TLS: with two nodes killed, a batch of 200 with an `Idempotency-Key` ended as 504. Repeated after their
restart, it reported 106 applied and 94 duplicates, and produced 200 outputs.
