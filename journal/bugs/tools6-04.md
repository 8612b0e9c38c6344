# tools6/04: a row with column names is refused as a header

- **Found by:** An independent, model-run test of the fixes to the command line and the examples.
- **How it showed:** `v2,TIME,temperature,ERROR,timeout` was refused below `id,time,sensor,temperature,error`. b222fc28 accepts it.
- **Cause:** It has several column names, one of them below a number.
- **State:** No fix is possible together with that of connectors3/04: the same bytes can be a header that renames columns. A refusal with its line is safer than swapped columns.
- **Test:** `InputOptionsTest.rowMayHaveColumnNamesBelowNumbers`, expected to fail.
