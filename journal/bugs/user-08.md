# user/08: a second CSV header in another letter case is sent as data

- **Found by:** An independent, model-run test of plain use.
- **How it showed:** `Vehicle_ID,Fuel,Speed` became a message, and the fuel below it was sent as the speed.
- **Cause:** A second header was recognized only by the key column's exact name.
- **Fix:** A row with the key column's name and another, in any case, is refused as another header. So is one with no number and all other names. A total above a second header is refused too.
- **Cost and limits:** A second header that renames the key column and another is sent as data, and a data row with the key column's name and another is refused ([open](connectors3-04.md)).
- **Test:** `InputOptionsTest.refusesASecondHeaderWithOtherSpellings`.
