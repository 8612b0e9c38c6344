# scripts3/04: vehicle_distance took live rows for a backlog

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** After a time that was ahead, the distance of a vehicle that had turned was wrong.

**Cause.** The fix of [backlog-distance](backlog-distance.md) recognized the start of a backlog by position alone.

**Fix.** The rows since the gap must also cover at least the time from the gap's start to the row. After a clock that was ahead by a constant, they never do.

**Cost.** Part of backlog-distance is open again.

**Test.** `VehicleDistanceTest.liveRowAfterALapWithAWrongClockIsNoBacklog`.
