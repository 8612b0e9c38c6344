# core2/12: an isolated node accepts a revoked token (J13)

- **Found by:** An independent, model-run test of the core under faults.
- **How it showed:** A node that was cut off from all peers still accepted a token 20 s after its revocation had succeeded.
- **Cause:** A running node authenticates from its own copy of the catalog, which has no lease, and a revocation does not wait for a node that no peer reaches.
- **Fix:** `IsolationDetector` notices 10 s with neither the catalog's leader nor a majority of any group. The node then answers `UNAVAILABLE` to every token but `operator-token`, on open connections too.
- **Cost:** A node cannot tell a cut from the death of its peers. So the last node of three also refuses a monitoring token.
- **Limit:** The token reads status and metrics for those 10 s. Closing that window would make each revocation wait as long beside a dead node.
- **Test:** `EnforcementTest.isolatedNodeRefusesARevokedToken` and `isolatedNodeAcceptsAValidTokenOnceItReachesAPeer`.
