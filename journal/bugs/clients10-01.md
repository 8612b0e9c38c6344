# clients10/01: `vehicle_distance` miscounts a backlog that contains a pause

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it shows:** A bus is parked for 30 minutes without writing rows, drives on offline, and sends one live row and then its backlog. Eight of eight real trips were 19 to 40% too long. Build b222fc28 has it too.
- **Cause:** `split_segment` keeps the part of the gap that is longer in time. After a long pause that is the empty part, so the following rows fit nowhere and count as a position jump.
- **State:** Tried and failed. Two changes ran on 2,000 variants of real trips for each of 13 kinds of disorder. A trip counts below if its error changed by over 3% of its distance.
  - Keeping the part that is longer in distance improved 467 trips with a pause and an oldest-first backlog. It worsened 537 with a plain newest-first backlog.
  - Keeping the later part in `last_step` improved 401 and worsened 29 of the former. It also worsened 31 with a clock that was ahead, and 26 with a backlog and one wrong time.
- **Test:** `VehicleDistanceTest.backlogThatStartsWithAPauseIsInserted`, which is expected to fail.
