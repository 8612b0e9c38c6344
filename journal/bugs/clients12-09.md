# clients12/09: small chunks were charged as request heads

**Found by** an independent, model-run test of the clients.

**How it showed.** A client that streams one chunk per line left about 70 KB of `http_head_bytes` charged to each connection. From about 100 idle connections on, the node reset other tenants' uploads.

**Cause.** Each chunk was a queued event with 64 bytes of overhead, one read has thousands, and the peak stays charged until the connection closes. And a full pool evicted only the same owner's idle connections.

**Fix.** The body's bytes from one read become one event. If the pool is full, a connection evicts its owner's idle connections that have a charge, and then any owner's, before it is closed itself. Releasing the charge when the queue drains would not have sufficed, since many uploads can be in progress at once.

**Cost.** One more copy of a body that spans several reads or slices, against far fewer events. A small request's body is still copied once.

**Test.** `HeadMemoryTest.smallChunksAreNotCharged` and `largeHeadDisplacesOtherTenantsIdleConnections`.
