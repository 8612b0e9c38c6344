# clients12/06: `pawl send` took complete rows above the header for titles

- **Found by:** An independent, model-run test of the command line.
- **How it showed:** Of a sorted export, 40 of 80 rows applied, with status 0.
- **Cause:** Every record above the header was skipped, whatever its form.
- **Fix:** A line above the header with as many values as it, and at least two, is refused unless `--header-line` is given. With one column, a row and a title look the same.
- **Cost:** An export with such a preamble needs `--header-line`.
- **Test:** `InputOptionsTest.refusesACompleteRowAboveTheHeaderUnlessItsLineIsGiven`.
