# storage6/01: the previous release forgets that commits were lost

- **Found by:** An independent, model-run test of storage fixes.
- **How it showed:** A start found damage in the newest commits and then failed on an occupied port. Back on the previous release, the node was healthy with 0 of 100 acknowledged messages.
- **Cause:** A regression of [D12's fix](D12.md). Until each replica had saved its lost-data flag, only records that the previous release ignores showed the loss.
- **Fix:** `data/format-2-lost-commits` exists during that time, and older releases refuse it as an unknown format.
- **Cost:** Such a node must start once on this release, or be wiped, before it can go back.
- **Test:** `LostFileTest.formatMarkerExcludesOlderReleasesUntilEveryGroupHasSavedItsHardState`.
