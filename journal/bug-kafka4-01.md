# kafka4/01: a late report erases a short drive

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** `driver_fatigue` joined two stops into a break, and missed an alert. b222fc28 passes with reports 2 or 3 minutes apart.
- **Cause:** The fix of scripts3/02 takes the one driving report between them for a wrong time.
- **State:** Open, with no fix tried. That fix stays: of 1,125 generated trips, it gets 15 wrong, and b222fc28 173.
- **Test:** `DetectorExamplesTest.lateReportKeepsAShortDriveBetweenTwoStops`, an expected failure.
