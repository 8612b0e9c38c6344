# connectors2/08: a webhook got an erased key's outputs

- **Found by:** An independent, model-run test of the connectors.
- **How it showed:** 98 outputs arrived from 5 to 25 s after the erasure.
- **Cause:** The connector kept its pages for any time.
- **Fix:** It starts no request 2 s after a poll, and then reads again from the committed cursor. A prefetched page is up to 2 s older.
- **Cost:** A subscription with a slow receiver reads its pages again every 2 s, after its requests in flight. See [webhook-rounds](webhook-rounds.md) for what that broke. A request that has waited longer for one of the 4,096 connections reads its own output again while it holds the connection (`OutputVerifier`), since giving it up could starve the subscription.
- **Test:** `WebhookConnectorTest.erasedKeyLeavesThePageThatASlowWebhookHolds`, `SubscriptionDeliveryTest`.
