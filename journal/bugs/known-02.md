# Removing a sending stream dropped forwarded messages

Found by an independent, model-run test of the known issues.

**Symptom.** `stream remove` succeeded while a rate quota slowed the outbox, and 175 of 1,000 messages arrived.

**Cause.** The removal checked nothing.

**Fix.** The catalog's leader holds the stream, so that it forwards nothing more, and counts the messages that wait for other streams. If there are
any, the answer is `CONFIRMATION_REQUIRED`. `--discard-forwarded` skips the check.

**Cost and limits.** If the tenant has another stream, an unconfirmed removal needs every partition. The check needs cluster version 3 and a client of
this release, since an older one has no way to confirm.

**Test.** `CommandTargetTest.removalOfAStreamDiscardsItsForwardedMessagesOnlyIfConfirmed`.
