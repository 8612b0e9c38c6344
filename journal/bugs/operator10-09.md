# The copy of a removed node led the copy's clients to the original

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** A client that listed only a copy's addresses saw a healthy cluster, and the original applied its message and its `tenant create`.
- **Cause.** A removed node's identity has no address for itself, so any address counted as registered, and the node served the original's routing.
- **Fix.** A removed node compares its address with its row in the catalog. If they differ, it refuses routing, `cluster status` and `proceed-without`. At its own address it still serves them, because a client may list no other node.
- **Cost and limits.** Such a copy can still open peer connections to the original, as the removed node itself can. It has no vote there.
- **Test.** `CopiedClusterTest.copyOfRemovedNodeLeadsNoClientToTheOriginal`.
