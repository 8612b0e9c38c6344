# backlog-distance: vehicle_distance counted part of a trip twice

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** A backlog of 16 minutes made a bus trip 19% too long.

**Cause.** An old row within 1 km of the newest position was taken for a live row with a wrong clock, although it lay in the latest gap.

**Fix.** It is inserted if the gap's backlog has begun, or if it is nearer to the gap's start than to the newest position.

**Test.** `VehicleDistanceTest.backlogThatPassesNearTheNewestPositionIsInserted`, on a generated trip. The bus trip was not run again.

**Second fix.** A row one report interval after the gap's start begins a backlog; after a wrong clock, it would be at least two. A step is a gap only if it takes over twice as long as the previous one, so infrequent rows
keep the gap. Of 2,700 generated trips with a backlog after live rows, 1,458 were over 1% off before, and none now. Of 2,700 with wrong times, 9 are, and 5 were.
The tests are `backlogOfALapAfterOneLiveRowIsInserted` and `backlogBetweenLiveRowsOfAShuttleIsInserted`.

**Partly open again.** The second fix let one wrong time lengthen a trip, and was undone in [clients9/04](clients9-04.md). Its two tests are expected to fail.
