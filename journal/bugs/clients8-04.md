# clients8/04: a second CSV header that moves the key and renames the other columns was data

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it showed:** Below `vehicle,speed,fuel`, the header `kph,vehicle,liters` became a message, and later rows got their speed as the key.
- **Cause:** A header needed two known names, unless the key's column kept its position.
- **Fix:** A record with the exact name of the key's column is also a header if it has no number and no empty field, and the row above has a number. No fix is possible for `region,id,2025` below `id,name,2024`: the same bytes are a valid row whose name is `id`.
- **Cost:** A row that has the key column's name as a value, and text in place of every number, is refused with its line.
- **Test:** `InputOptionsTest.refusesASecondHeaderThatMovesTheKeyAndRenamesTheOtherColumns`, and `refusesASecondHeaderThatHasOneKnownNameAndANumber`, which is expected to fail.
- **Later:** This rule refused valid rows, and [clients9/01](clients9-01.md) replaced it.
