# operator2/03: a backup loses the forwarded messages of a removed stream

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After a restore, the destination had 5 of 200 messages.
- **Cause:** The outbox had them at the cut. It then drained, and its stream was removed before the catalog was read.
- **Fix:** The backup takes another cut if a stream is removed during it, and its tenant has another.
- **Test:** `BackupRacesTest.keepsTheForwardedMessagesOfAStreamThatDrainsAndIsRemovedAfterTheCut`.
