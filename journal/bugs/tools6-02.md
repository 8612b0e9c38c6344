# tools6/02: one wrong time lengthens a trip

- **Found by:** An independent, model-run test of the fixes to the command line and the examples.
- **How it showed:** One row an hour ahead made 213 of 720 real trips over 10% too long.
- **Cause:** With irregular intervals, the next live row passed for the first of a backlog.
- **Fix:** Unless the intervals are exactly regular, its position must agree too.
- **Test:** `VehicleDistanceTest.liveRowAfterOneWrongTimeAndShortStepsIsNoBacklog`.
- **Later:** [clients9/04](clients9-04.md) removed both the cause and this fix. The test still passes.
