# Unread HTTP responses exhausted the heap

**Found by** an independent, model-run test of the sandbox and tenant isolation. 164 replays of 5 MB whose clients read only the head ended a node.

**Cause.** That of [the listings](clients-01.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `TenantShareTest.aTenantGetsAShareOfTheMemoryForUnreadResponses`.
