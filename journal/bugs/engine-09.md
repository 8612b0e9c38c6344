# engine/09: a conditional put misses an upgrade

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** Kilometers that were read before a deploy were stored as meters after it.
- **Cause:** Conversions are lazy, so the generation had not changed yet. After a rollback it never does.
- **Fix:** A conditional put's bytes have the layout of the stored instance, which must be the one that the key runs. `PutTest` had asserted the wrong behavior, and now makes that put without a condition.
- **Cost and limits:** An instance that is left behind can be put only without a condition.
- **Test:** `PutTest.conditionFailsIfTheLayoutHasChangedSinceTheRead`.
