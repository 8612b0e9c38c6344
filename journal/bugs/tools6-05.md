# tools6/05: wrong times end a break that has frequent reports

- **Found by:** An independent, model-run test of the fixes to the command line and the examples.
- **How it showed:** `driver_fatigue` raised a false `driving_limit`.
- **Cause:** A contradicted span took the standing vehicle's odometer, so its rest no longer looked misplaced.
- **Fix:** The span keeps its odometer.
- **Test:** `DetectorExamplesTest.consecutiveWrongTimesInsideAReportedBreakDoNotEndIt`.
