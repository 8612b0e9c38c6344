# user/09: an unnamed first column loses single values

- **Found by:** An independent, model-run test of plain use.
- **How it showed:** Of 22, 23, 2, 4 and 9, the 2 and the 4 were dropped.
- **Cause:** Each row decided by itself whether the value was its number.
- **Fix:** The first row decides for the column. One that starts as row numbers and then departs from them is refused, since a pipe cannot resend the earlier rows.
- **Test:** `InputOptionsTest.unnamedFirstColumnIsSentOrOmittedAsAWhole`.
