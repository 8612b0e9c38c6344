# core2/11: a restarted counter passes as duplicates

- **Found by:** An independent, model-run test of accepted losses and clocks. A reading of the documents had listed it as D7.
- **How it showed:** After `key erase`, 10 new messages with a restarted counter got status 200, and did not apply.
- **Cause:** `SequenceCheck` compares only sequences, whose ranges outlast an erasure.
- **Tried and failed:** In 6444c560, an erasure expired the key's ranges, so that those sequences got `SEQUENCE_EXPIRED`. That also refused a true retry of an applied message, which breaks ERA-4, and the audit reported it.
  The change was reverted. Clearing the ranges would let a retry bring erased data back.
- **Limit:** A retry and a restarted counter can send the same bytes, and need different answers.
- **Test:** `AdministrationApiTest.afterAnErasureARetryIsADuplicateAndAHigherEpochApplies`. Without `sequence_epoch`, the restarted counter is still a duplicate.
