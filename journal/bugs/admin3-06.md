# admin3/06: the test for a second CSV header errs both ways

- **Found by:** An independent, model-run test of the fixes of administration and input.
- **How it showed:** A row with two values that equal column names was refused, and a header with a numeric name was sent as data.
- **Cause:** The fix of [user/08](user-08.md) asked for two names and no number.
- **Fix:** It asks for the key column's name and another, or else for all other names and no number.
- **Test:** `InputOptionsTest.valuesMayEqualColumnNames`, `InputOptionsTest.refusesASecondHeaderThatHasANumericName`.
