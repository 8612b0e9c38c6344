# storage3/04: a burst fills followers whose volumes are smaller than the leader's

- **Found by:** An independent, model-run test of storage.
- **How it showed:** Two nodes had volumes of 256 MiB, and one had 16 GiB. After one tenant's bursts of 64 KiB states, a nearly empty tenant could not send, and `tenant remove` could time out.
- **Cause:** A leader limited a burst by its own free space, and learned too late that its followers were full.
- **Fix:** From cluster version 3, followers report their free space at each heartbeat, and a leader paces its intake by the least of them.
- **Cost and limits:** One small message per heartbeat, loop and peer. A nearly full follower slows its leaders' nodes, at worst to an eighth of its reserve per second, until it is paused.
- **Test:** `FullVolumeRecoveryTest.burstLeavesRoomOnFollowersWithSmallerVolumesThanTheLeader`.
