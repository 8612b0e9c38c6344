# core2/11: a restarted counter passes as duplicates

- **Found by:** An independent, model-run test of accepted losses and clocks. A reading of the documents had listed it as D7.
- **How it showed:** After `key erase`, 10 new messages with a restarted counter got status 200, and did not apply.
- **Cause:** `SequenceCheck` compares only sequences, whose ranges outlast an erasure.
- **State:** Open. No fix was tried.
- **Test:** `AdministrationApiTest.restartedCounterIsAppliedOrRefusedAfterAnErasure`, expected to fail.
