# user/14: literal quotes merge the rows of a tab-separated file

- **Found by:** An independent, model-run test of plain use.
- **How it showed:** Rows 2 and 3 of 4 became part of a value of row 1.
- **Cause:** Quotes were read as in RFC 4180 with every delimiter, but tab-separated values have none.
- **Fix:** With a delimiter other than the comma, a quoted value with a line break and a whole row of delimiters is refused. `--quotes` names either reading.
- **Test:** `InputOptionsTest.quotesThatEncloseWholeRowsNeedADecision`.
