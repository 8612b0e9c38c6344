# Short HTTP headers exhausted the heap without a token

**Found by** an independent, model-run test of the clients. 800 connections, each with 64 KB of short headers in an unfinished head, ended a node.

**Cause.** Netty limits the bytes of a head, but not its header count, and a parsed header takes about 100 bytes. No pool covered heads.

**Fix.** A request has at most 100 headers. What a connection holds beyond 16 KiB, with pipelined requests, is charged to `http_head_bytes` while it is decoded.
At its share, an owner loses its oldest idle connection with such a charge, so connections without a token cannot lock out a client with a large cursor.

**Cost.** The decoder gets its input in slices of 4 KiB. The first 16 KiB of each connection, and one read of a body, remain outside the pools.

**Test.** `HttpWireTest.theCountOfHeadersIsLimited`, `TenantShareTest.unfinishedLargeHeadsDisplaceEachOther`.
