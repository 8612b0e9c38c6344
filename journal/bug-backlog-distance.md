# backlog-distance: vehicle_distance counted part of a trip twice

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** A backlog of 16 minutes made a bus trip 19% too long.

**Cause.** An old row within 1 km of the newest position was taken for a live row with a wrong clock, although it lay in the latest gap.

**Fix.** It is inserted if the gap's backlog has begun, or if it is nearer to the gap's start than to the newest position.

**Test.** `VehicleDistanceTest.backlogThatPassesNearTheNewestPositionIsInserted`, on a generated trip. The bus trip was not run again.

**What remains.** Since [scripts3/04](bug-scripts3-04.md), a backlog that starts within 1 km of the newest position after only one live row is taken for a wrong clock (`backlogOfALapAfterOneLiveRowIsInserted`, an expected failure).
