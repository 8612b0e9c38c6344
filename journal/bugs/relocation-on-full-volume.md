# A read of history waits behind a relocation on a full volume

- **Found by:** Seed 47 of `CrashConsistencyTest`; see [the saturated disk](../saturated-disk.md). It still hangs without that test's change.
- **How it showed:** A read of history never ended, although no group had written anything.
- **Cause:** A read waits until the earlier records are durable. A relocation adds records by itself, and they wait for space like any write.
- **State:** Open. No fix was built. Putting a relocation off by the volume's free bytes would also stop one that fits in a recycled segment, and that may be what frees the volume. An exact test needs the room in the active and the prepared segment.
- **Test:** `RelocationTest.readOfHistoryPassesARelocationThatWaitsForSpace`, which is expected to fail.
