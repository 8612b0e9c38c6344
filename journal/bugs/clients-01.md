# Concurrent HTTP listings exhausted the heap

**Found by** an independent, model-run test of the clients. 700 listings with a `read` token ended a node.

**Cause.** No pool covered a page after it had reached the gateway, nor the response that was built from it.

**Fix.** A read reserves the size of its kind of response in `http_response_bytes` before it calls the cluster, and holds the actual size until it is written. Logs are gathered from 16 partitions at a time.

**Cost.** A tenant builds few large responses at once: on a small node two lists, or one replay. A list from the catalog that exceeds its reservation is charged only once it is built.

**What failed.** Every request first waited 5 s for its refusal. After one timeout, a tenant is now refused at once until one of its responses ends.

**Test.** `TenantShareTest.aTenantGetsAShareOfTheMemoryForUnreadResponses`.
