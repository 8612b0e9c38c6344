# storage6/04: a catch-up after lost commits leaves inputs on one disk

- **Found by:** An independent, model-run test of storage fixes.
- **How it showed:** One node lost its newest commits and recovered. After another node's disk was replaced, up to 15 of 40 rebuilds failed.
- **Cause:** A regression of [D12's fix](D12.md). The replica was not empty, so it got its leader's log, which lacks the inputs of the time when that leader was deferred.
- **Fix:** A replica with the lost-data flag rejects the first such entry as an empty one would. It gets a snapshot, and copies the skipped history from all peers.
- **Cost:** One snapshot per affected replica. It needs cluster version 3.
- **Test:** `HistoryCopyTest.replicaWithLostCommitsCopiesInputsThatItsLeaderLacks`.
