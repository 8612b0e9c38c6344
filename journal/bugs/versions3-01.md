# versions3/01: the delete of an emptied instance fails

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** An unconditional delete or reset gave `GENERATION_MISMATCH` while the key received messages.
- **Cause:** The fix of leads/04 gave an empty instance a new generation with each message.
- **Fix:** A checkpoint flag keeps the instance, from cluster version 3.
- **Checker:** The simulator took every callback on an empty instance for a creation. It now excepts only those that follow a reset with no state between them.
- **Test:** `ExpiredVersionsTest.messageKeepsTheGenerationOfAnEmptyInstance`.
