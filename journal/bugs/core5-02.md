# core5/02: one clock that is behind makes new replicas discard copied history

- **Found by:** An independent, model-run test of the core.
- **How it showed:** With one clock two days behind, moves lost inputs that were a minute old.
- **Cause:** A source dated each chunk by its own clock, and the receiver refused it as expired.
- **Fix:** The receiver adds the difference between the leader's clock and the source's.
- **Cost and limits:** If that clock went back by less than the age of a chunk, the copy is kept for as long as on its source.
- **Test:** `HistoryCopyTest.historyFromASourceWhoseClockIsBehindKeepsItsAge`.
