# leads/01: `--sequence-field` applies an unfinished CSV row

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** A row that ended in `8` for `8.69` applied, and the whole row was then a duplicate.
- **Cause:** Only `--source` held back a last row without a line break.
- **Fix:** Both options that make a repeat a duplicate do so.
- **Test:** `SendFilesTest.sequencedRowIsHeldBackUntilItsLineEnds`.
