# suspects/08: a read returned the state of a removed stream

- **Found by:** An independent, model-run test of suspected weaknesses.
- **How it showed:** A read returned the state up to 520 ms after another had got `NOT_FOUND`.
- **Cause:** A read used an id that was cached for 1 s, and the partition had not learned of the removal yet.
- **Fix:** Every read has a lookup that starts after it does. See [the decision](../recent-stream-ids.md#every-read-has-a-lookup).
- **Cost:** A lookup for each read at low rates, in parallel with it. While the catalog has no leader, each read waits 0.5 to 1 s for it.
- **Test:** `StreamFinderTest.readReturnsNothingOfAStreamThatTheCatalogHasRemovedOrReplaced`.
