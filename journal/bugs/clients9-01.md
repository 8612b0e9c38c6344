# clients9/01: a valid CSV row was refused as a second header

- **Found by:** An independent, model-run test of the fixes to the clients, connectors and examples.
- **How it showed:** Below `vehicle,type,speed` and `bus-1,vehicle,41`, the row `bus-2,vehicle,N/A` was an error. Build b222fc28 reads it.
- **Cause:** Since [clients8/04](clients8-04.md), the key column's name in any field made a record without numbers a header, if the row above had a number anywhere.
- **Fix:** That name must itself be below a number.
- **Cost:** A header that moves the key to a text column and renames all others is a row again, as in b222fc28: see [clients9/02](clients9-02.md). A row without numbers that has the key's name below a number is still refused.
- **Test:** `InputOptionsTest.rowWithoutNumbersMayContainTheNameOfTheKey`.
