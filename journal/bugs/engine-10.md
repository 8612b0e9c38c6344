# engine/10: full dead letters and full outboxes wait for each other

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** In a pipeline of three stages, every resubmission failed with `QUOTA_EXCEEDED`, and none of 10,000 messages reached the state.
- **Cause:** A resubmission waited for all of the tenant's outboxes, and forwarded messages for all of its dead letters.
- **Fix:** A resubmission waits only for its own stream's outbox, and not if its dead letters block forwarded messages. A forwarded message waits only if its own stream has dead letters. So the last stage can always go on, and each earlier one after it.
- **Cost and limits:** Dead letters can take two more shares, and resubmissions can add to a full outbox. The check of free space still applies to both.
- **Test:** `QuotaDeadlockTest.deadLettersThatFullOutboxesWaitForCanBeResubmitted`.
