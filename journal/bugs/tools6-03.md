# tools6/03: a second header with a numeric name is data

- **Found by:** An independent, model-run test of the fixes to the command line and the examples.
- **How it showed:** After `id,name,2024`, the header `name,id,2025` was sent, and later rows got the wrong key.
- **Cause:** The fix of connectors3/04 took any new number as proof of a row.
- **Fix:** It proves nothing if the first header has a numeric name, or the record has no other new text.
- **Test:** `InputOptionsTest.refusesASecondHeaderWithANewNumericName`.
