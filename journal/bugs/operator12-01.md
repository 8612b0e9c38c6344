# operator12/01: an erasure during a backup loses the key's next message

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A key was erased and got a message while a backup began. The restore omitted its state and kept its sequence, so the resend was a duplicate: 4 of 62 keys.
- **Cause:** Every erasure after the read of the ledger counted as one after the cut.
- **Fix:** The positions of [suspects/17](suspects-17.md) order erasures against the pause. That left those between the pause and the cut, so a partition now refuses erasures while it is paused, and the client retries. Comparing with the cut's position instead would keep a forwarded message to the key that another partition's earlier cut still has.
- **Cost:** An erasure waits for the pause: usually one flush, and 30 s if the backup's command was killed in it.
- **Test:** `RestoreCompletenessTest.erasureWaitsUntilEveryPartitionHasItsCut` and `erasureThatIsRecordedAfterTheCutSparesLaterMessages`.
