# clients9/04: one row with a wrong time and position lengthened a trip

- **Found by:** An independent, model-run test of the fixes to the clients, connectors and examples.
- **How it showed:** With one row an hour ahead and 110 m off, `vehicle_distance` made 152 of 450 real bus trips over 10% too long, and some 82%. Build b222fc28 got all of them right.
- **Cause:** The next live row passed for the first of a backlog, since it closely followed the gap's start and was nearer to it than to the wrong row. That rule came from the second fix of
  [backlog-distance](backlog-distance.md), and [clients8/03](clients8-03.md) widened it.
- **Fix:** Both are undone. A backlog near the newest position begins only if the rows since the gap cover the time from its start, which one wrong row never does. Of over 7,000 real trips with one wrong
  time, half of them with a wrong position too, none is more than 3% further off than with b222fc28.
- **Tried and failed:** Keeping only the rule for exactly regular steps made 18 of the 25 trips whose steps matched by chance over 5% off. Keeping only the relative definition of a gap made 8 of 728 trips with long steps worse.
- **Cost:** kafka4/02, clients8/03 and part of backlog-distance are open again, as in b222fc28. After 30 rows offline and one live row, 50 of 450 trips are over 10% off.
- **Test:** `VehicleDistanceTest.liveRowAfterOneWrongTimeAndPositionIsNoBacklog`.
