# core2/11: a restarted counter passes as duplicates

- **Found by:** An independent, model-run test of accepted losses and clocks. A reading of the documents had listed it as D7.
- **How it showed:** After `key erase`, 10 new messages with a restarted counter got status 200, and did not apply.
- **Cause:** `SequenceCheck` compares only sequences, whose ranges outlast an erasure.
- **Fix:** From cluster version 3, an erasure expires the key's ranges. A sequence within them is refused with `SEQUENCE_EXPIRED`. Clearing them instead would let a retry bring erased data back.
- **Cost and limits:** A true retry across an erasure is refused too. Without an erasure, a reused sequence is still a duplicate. No fix is possible there: a retry and a restarted counter can send the same bytes, and the first must not apply.
- **Test:** `AdministrationApiTest.restartedCounterIsAppliedOrRefusedAfterAnErasure`, `SequencesTest.sequencesFromBeforeAnErasureAreRefusedAndLaterOnesApplyOnce`. `ErasureTest` and the simulator's `ErasureProbe` expected the duplicate; they still check that the resend does not apply.
