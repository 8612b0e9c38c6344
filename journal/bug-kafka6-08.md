# kafka6/08: one isolated broker stops delivery for 60 s

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** The leader of `pawl-offsets-NAME` was cut off from its peers and the controller. Nothing was lost. It is a regression.
- **Cause:** `DeliveryLimit.moveTo` depends on a producer that stays with the deposed leader for two request timeouts.
- **State:** Open; no fix was tried.
