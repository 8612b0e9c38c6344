# fatigue-edge: several wrong times at a break can change a `driving_limit`

- **Found by:** The model-run random trips that checked the fix of [clients8/02](bug-clients8-02.md).
- **How it showed:** Of 2,281 trips with 1 to 5 consecutive wrong times near a break, 4 lacked their alert and 6 had a false one. The code before bfa28770 missed 16, and had 149 false ones.
- **Cause:** From reading: where wrong times extend a real span, it takes their odometer, and the driving after the break then looks misplaced. Reports from just before a break have nearly its odometer, so inside it they do not look misplaced. The other false alerts were not analyzed.
- **State:** Open. No fix was tried.
- **Test:** `DetectorExamplesTest.wrongTimesAtTheStartOfAShortBreakDoNotLengthenIt`, expected to fail.
