# clients12/06: `pawl send` took complete rows above the header for titles

- **Found by:** An independent, model-run test of the command line.
- **How it showed:** Of a sorted export, 40 of 80 rows applied, with status 0.
- **Cause:** Every record above the header was skipped, whatever its form.
- **Fix:** A line above the header with as many values as it, and at least two, is refused unless `--header-line` is given. With one column, a row and a title look the same.
  A second independent, model-run test got 20 of 40 rows, because an optional column was empty in the others. So a line with the header's number of fields is refused if it fills more than half of them. Refusing any with two values would reject a spreadsheet's padded `Exported:,DATE,,`. Sparser rows are still only counted on standard error.
- **Cost:** An export with such a preamble needs `--header-line`.
- **Test:** `InputOptionsTest.refusesACompleteRowAboveTheHeaderUnlessItsLineIsGiven`, `refusesARowWithAnEmptyValueAboveTheHeader`.
