# operator/04: erased data stays in a trap's reason

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A key and its payload were in the state of all nodes 641 s after their erasure.
- **Cause:** The result of a resubmission quoted the trap, and no erasure clears the results of changes.
- **Fix:** The result has only the ids. Each replica removes the reason from an older row or record when it loads it. Keeping the reason in the first answer failed `RepeatedChangeTest`, because a retry must get the same result.
- **Cost and limits:** The reason takes a `dead-letter list`.
- **Test:** `DeadLettersTest.storedResultOfAResubmissionOmitsTheTrapsReason`, `ChangeResultsTest.removesOnlyATrapsReasonFromAResultOfClusterVersion2`.
