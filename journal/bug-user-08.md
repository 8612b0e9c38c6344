# user/08: a second CSV header in another letter case is sent as data

- **Found by:** An independent, model-run test of plain use.
- **How it showed:** `Vehicle_ID,Fuel,Speed` became a message, and the fuel below it was sent as the speed.
- **Cause:** A second header was recognized only by the key column's exact name.
- **Fix:** A row with the key column's name and another, in any case, is refused as another header. So is one with no number and all other names. A total above a second header is refused too.
- **Cost and limits:** A second header that shares fewer than two names, and not the key column, cannot be told from data.
- **Test:** `InputOptionsTest.refusesASecondHeaderWithOtherSpellings`.
