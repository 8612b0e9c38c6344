# core2/12: an isolated node accepts a revoked token (J13)

- **Found by:** An independent, model-run test of the core under faults.
- **How it showed:** A node that was cut off from all peers still accepted a token 20 s after its revocation had succeeded.
- **Cause:** A running node authenticates from its own copy of the catalog, which has no lease, and a revocation does not wait for a node that no peer reaches.
- **State:** Open. Such a node now refuses overrides to every token but `operator-token`. A restart of the node, or a link to one peer, ends the access.
- **Test:** `EnforcementTest.isolatedNodeRefusesARevokedToken`, expected to fail.
