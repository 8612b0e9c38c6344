# core10/07: two copies of history wait for each other

- **Found by:** An independent, model-run test of the durability of inputs.
- **How it showed:** After two nodes were replaced, both new nodes reported a copy of history until they restarted, so the cluster never became healthy.
- **Cause:** A suspended copy reports that it is behind while it has a silent source. A removed node stayed such a source for ever, so two copies at one entry each waited for the other.
- **Fix:** Only a silent source for which copies wait counts: a settled voter.
- **Cost:** None known.
- **Test:** `ConcurrentHistoryCopyTest.copiesDoNotWaitForEachOtherAfterTheirSilentSourcesAreRemoved`.
- **Rerun:** The script holds with the change that [core10/03](core10-03.md) describes, but with that change it also held in one run without the fix. Only the test shows the fix.
