# fatigue-edge: several wrong times at a break can change a `driving_limit`

- **Found by:** The model-run random trips that checked the fix of [clients8/02](clients8-02.md).
- **How it showed:** Of 2,281 trips with 1 to 5 consecutive wrong times near a break, 4 lacked their alert and 6 had a false one. The code before bfa28770 missed 16, and had 149 false ones.
- **Cause:** From reading: where wrong times extend a real span, it takes their odometer, and the driving after the break then looks misplaced. Reports from just before a break have nearly its odometer, so inside it they do not look misplaced. The other false alerts were not analyzed.
- **Fix:** A report that extends a span does not move its odometer past that of the adjoining next span. The C and JavaScript forms were changed. On 320,000 generated trips of eight kinds (clean, wrong times, wrong odometers or speeds, reordering, backlogs), the C form got 71 more right and none newly wrong. With wrong times at the start of a break, missed alerts fell from 259 to 189 of about 40,000.
- **Cost:** None.
- **State:** Partly fixed. With wrong times anywhere near a break, 273 of about 40,000 trips still lack their alert and 137 have a false one, as before. Not all were analyzed. Reports from just before a silent break whose times lie inside it have the times and odometers of a real short drive there, which must end the break.
- **Tests:** `DetectorExamplesTest.wrongTimesAtTheStartOfAShortBreakDoNotLengthenIt`, and `DetectorExamplesTest.wrongTimesFromJustBeforeASilentBreakDoNotEndIt`, which is expected to fail.
