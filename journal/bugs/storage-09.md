# storage/09: a full follower does not recover after a removal

- **Found by:** An independent, model-run test of storage.
- **How it showed:** The node stayed full after two thirds of its data were removed.
- **Cause:** The smaller snapshot had to be staged beside the old rows, and did not fit.
- **Fix:** The replica gives up its rows, under the rules for latent damage. The snapshot was committed without it, so the other voters have all that it held.
- **Cost and limits:** That replica has the lost-data flag until it is rebuilt.
- **Test:** `FullVolumeRecoveryTest.fullFollowerRecoversAfterMostOfItsDataIsRemoved`.
