# user/01: `pawl send` ignores the sequence of a message

- **Found by:** An independent, model-run test of plain use.
- **How it showed:** Five lines that HTTP had applied were applied again from a file: 100 liters instead of 50.
- **Cause:** The command read no extra field of an envelope, and the parser skipped unknown ones.
- **Fix:** The command reads `sequence` as HTTP does, and refuses it with `--source`, as HTTP does with an idempotency key. The same kind: a `stream` field that names another stream is refused in both.
- **Test:** `SendFilesTest.messageWithASequenceAppliesOnce`, `SendFilesTest.refusesAMessageForAnotherStream`.
