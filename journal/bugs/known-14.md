# The catalog stayed leaderless after an accepted loss

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** The voters shrank to three, which lost their disks. The other two nodes were never elected.
- **Cause.** Their logs had only the superseded membership, which no voter confirms.
- **Fix.** That of `bug-core-02.md`. A first version read the settled voters from the confirmation of a recovery, and failed: survivors that never restarted have none. `MembershipCheck` now always passes them on.
- **Cost and limits.** None known.
- **Test.** `DataLossTest.catalogContinuesFromLogsThatPrecedeTheLastChangeOfItsVoters`.
