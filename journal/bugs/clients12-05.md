# clients12/05: HTTPS bodies were charged as request heads

**Found by** an independent, model-run test of the clients.

**How it showed.** Each HTTPS connection that had sent a body of over 5 KB kept 20 to 45 KB of `http_head_bytes`. About 380 idle connections filled the pool, and an idle node then reset every other tenant's first batch.

**Cause.** `HttpConnection` put its meter first in the pipeline, before TLS. A record of 16 KiB yields nothing until it is complete, so it counted, three times, as an undecoded head. Every test of the limits ran without TLS.

**Fix.** The meter is directly before the HTTP codec. See [clients12/09](clients12-09.md) for the eviction.

**Cost.** None. TLS's own buffer of one record is no longer charged to that pool.

**Test.** `HeadMemoryTest.largeBodyIsNotCharged`, over TLS.
