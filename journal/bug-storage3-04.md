# storage3/04: a burst fills followers whose volumes are smaller than the leader's

- **Found by:** An independent, model-run test of storage.
- **How it showed:** Two nodes had volumes of 256 MiB, and one had 16 GiB. After one tenant's bursts of 64 KiB states, a nearly empty tenant could not send, and `tenant remove` could time out.
- **Cause:** Probably, a leader limits a burst by its own free space, and learns too late that its followers are full. The same test passes with equal volumes.
- **State:** Open; no fix was tried. Give all nodes volumes of one size.
- **Test:** `FullVolumeRecoveryTest.burstLeavesRoomOnFollowersWithSmallerVolumesThanTheLeader`, expected to fail.
