# kafka4/02: a backlog between live rows is miscounted

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** `vehicle_distance` gave 34 to 51 km for 49.8 km on a shuttle route.
- **Cause and fix:** Those of [backlog-distance](backlog-distance.md).
- **Test:** `VehicleDistanceTest.backlogBetweenLiveRowsOfAShuttleIsInserted`.
- **Open again:** The fix was undone in [clients9/04](clients9-04.md), and the test is expected to fail.
