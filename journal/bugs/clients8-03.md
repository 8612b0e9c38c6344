# clients8/03: a backlog after a short step is miscounted

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it showed:** With 30 rows offline, one live row and then the backlog, `vehicle_distance` made 10 of 450 real bus trips 15 to 31% too long.
- **Cause:** A backlog's first row had to follow the gap's start within 1.5 times the last step, but real steps are irregular, such as 9 s and then 29 s.
- **Fix:** It may also follow within 60 s, as at the gap's end. The position must still agree. None of the 450 trips is then over 10% off, and none of 2,160 with a clock that was ahead is over 1% off.
- **Cost:** None.
- **Test:** `VehicleDistanceTest.backlogAfterAShortStepIsInserted`.
- **Open again:** The fix caused [clients9/04](clients9-04.md) and was undone. The test is expected to fail.
