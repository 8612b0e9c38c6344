# tools6/01: a backlog right after parking is miscounted

- **Found by:** An independent, model-run test of the fixes to the command line and the examples.
- **How it showed:** `vehicle_distance` made real trips 11 to 24% too long.
- **Cause:** The second fix of backlog-distance took a step after a gap for another gap only if it was twice as long.
- **Fix:** It is a gap unless both last about equally long.
- **Test:** `VehicleDistanceTest.backlogRightAfterParkingIsInserted`.
- **Later:** [clients9/04](clients9-04.md) removed both the cause and this fix. The test still passes.
