# interfaces/10: a message that had timed out applied after later ones

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** After a network cut of a little over the delivery timeout, a key applied 1, 3, 4, 2.
- **Cause:** After an unknown outcome an ephemeral source took a new identity, and nothing fenced the old one. The kernel still delivered the old message.
- **Fix:** From cluster version 6 the source keeps its identity, and its next message follows any mark (`Sources.ANY_SEQUENCE`). The mark then passes the delayed message, which is dropped. Closing sockets with a reset would not cover proxies or paused nodes, and a request that closes the old mark would add a round trip and a mark.
- **Cost:** None; it saves a mark. A client uses it once its routing table shows version 6.
- **Test:** `EphemeralSourceTest.messageWithAnUnknownOutcomeDoesNotApplyAfterLaterOnes`, `IntakeTest.messageThatFollowsAnyMarkKeepsADelayedOneFromApplying`. `ProducerFaultTest` now checks the order of unknown outcomes too.
