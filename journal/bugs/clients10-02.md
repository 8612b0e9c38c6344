# clients10/02: a second CSV header that renames the key and keeps one other name is data

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it shows:** Below `vehicle,speed,fuel`, the header `liters,speed,vehicle_id` becomes a message, and later rows get their liters as the key. `pawl send` exits with 0. Build b222fc28 has it too.
- **Cause:** A record with only one known name is a header only if that name is the key's.
- **State:** Tried and failed. Taking any known name below a number for a header refuses this one, but also the valid row `b,timeout,unknown` below `id,timeout,fuel` and `a,41,200`, which has the same form.
  That would be a regression like [clients9/01](clients9-01.md).
- **Tests:** `InputOptionsTest.refusesASecondHeaderThatRenamesTheKeyAndKeepsOneName`, which is expected to fail, and `InputOptionsTest.rowWithoutNumbersMayContainTheNameOfAColumnBelowANumber`.
