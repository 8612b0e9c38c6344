# suspects/12: a resend after a restore revives an erased key

**Open.**

- **Found by:** An independent, model-run test of the journal's suspected bugs.
- **How it showed:** A restore omitted a key that was erased after its backup. The documented resend then applied the key's messages from between the backup and the erasure.
- **Cause:** The restored marks and sequences are those of the backup, and the ledger has none of the time of the erasure.
- **So far:** The command prints how many keys are affected, and the manual says to erase them again. That is no fix.
- **Test:** `RestoreCompletenessTest.resendAfterARestoreDoesNotReviveAnErasedKey`, an expected failure.

## The design that was not built

The erasure's remembered result and its ledger entry would hold the key's sequences, and every named mark of its slice. A restore would turn each mark into a filter for that one key. These problems were found by reading, and have no solution yet:

- A Kafka source has a mark for each of its partitions, so an entry could take 8 KB instead of 80 bytes, and the ledger has up to 32,768.
- `source delete` finds a source's filters by computing their ids, which it cannot for unknown keys. A filter that outlived its source would answer a namesake's new messages as duplicates, which loses them.
- A source that was deleted or reset between the backup and the erasure has marks that say nothing about the resent messages.
- Messages without a named source or a sequence cannot be recognized at all.
