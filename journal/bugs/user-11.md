# user/11: driver_fatigue ignored valid breaks

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** Breaks of 45 to 50 minutes did not reset the driving time, stop-and-go counted threefold, and reports every 10 minutes never alerted.

**Cause.** To fit the benchmark's 24 bytes, the state was a bitmap of slots of 7.5 minutes.

**Fix.** The example keeps spans of driving and standing, to the second. The benchmark's workload is defined by its state's size, so it keeps the bitmap as its own guest.

**Cost.** The state grows to at most 12 KiB, and a callback reads all of it. The Java model now describes only the benchmark's guest, so the example is compared with its JavaScript form and with stated alerts.

**Test.** `DetectorExamplesTest.breakCountsFrom45MinutesAtAnyStartTime`, `stopsDoNotCountAsDrivingTime` and `infrequentReportsReachTheDrivingLimitOfEachDay`.
