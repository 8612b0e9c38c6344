# clients8/02: wrong times before a short break hide a `driving_limit`

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it showed:** Two or three reports of `driver_fatigue` whose wrong times lay 17 to 20 minutes before a break of 30 minutes suppressed the alert, in 6 of 6 trips. It is a regression of bfa28770, but a single such report did the same before.
- **Cause:** The live reports extended the span that the wrong times had begun. It kept their odometer, so all of it counted as misplaced, and the break began at its start.
- **Fix:** When a report extends a span that adjoins one of the same kind, the span starts at that one's last odometer reading. In 2,281 random trips with 1 to 5 wrong times near a break, missed alerts fell from 57 to 4, and false ones stayed at 6.
- **Cost:** None.
- **Test:** `DetectorExamplesTest.wrongTimesBeforeAShortBreakDoNotLengthenIt`.
