# kafka6/08: one isolated broker stops delivery for 60 s

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** The leader of `pawl-offsets-NAME` was cut off from its peers and the controller. Nothing was lost. It is a regression.
- **Cause:** `DeliveryLimit.moveTo` depends on a producer that stays with the deposed leader for two request timeouts.
- **Fix:** That producer's `request.timeout.ms` defaults to 2 s. The pause was 2.7 and 4.5 s in two runs. A second producer was not used, since the first one's delayed write could then replace a later value.
- **Cost:** More idempotent retries while a replica lags. A link with a round trip over 2 s needs a higher setting.
- **Test:** `CompactedTopicTest.producerLeavesADeposedLeaderBeforeKafkasRequestTimeout`.
