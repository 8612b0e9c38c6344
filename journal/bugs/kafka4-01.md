# kafka4/01: a late report erases a short drive

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** `driver_fatigue` joined two stops into a break, and missed an alert. b222fc28 passes with reports 2 or 3 minutes apart.
- **Cause:** The fix of scripts3/02 takes the one driving report between them for a wrong time.
- **Fix:** The odometer, not the order of arrival, [shows a wrong time](wrong-times-in-break.md). Of 6,000 generated trips with reordered reports, 151 had wrong alerts before, and none now.
- **Tests:** `DetectorExamplesTest.lateReportKeepsAShortDriveBetweenTwoStops` and `orderOfReportsAndOdometerGlitchesDoNotChangeTheAlertCount`. Its trips are compared with a model again.
