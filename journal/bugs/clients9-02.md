# clients9/02: a second CSV header without a number was data

- **Found by:** An independent, model-run test of the fixes to the clients, connectors and examples.
- **How it showed:** Below `vehicle,speed,fuel`, the header `kph,vehicle,liters` became a message, and later rows got their speed as the key, if the files had a trailing delimiter or an unnamed first column,
  if the name was `Vehicle`, or if the last row had no values.
- **Cause:** The rule of [clients8/04](clients8-04.md) excluded records with an empty field, and compared the name's letter case.
- **Fix:** A record without numbers is a header if it has the key column's name, in any letter case, below a number. That covers the first three cases.
- **Still open:** The name is below text or an empty field. No fix is possible: `name,id,liters` below `a,Ann,200` has the form of the valid row in [clients9/01](clients9-01.md), which the attempt to refuse it broke.
- **Cost:** A row of that form, with the key's name below a number, is refused with its line.
- **Test:** `InputOptionsTest.refusesASecondHeaderThatHasTheNameOfTheKeyBelowANumber`, and `refusesASecondHeaderThatHasTheNameOfTheKeyBelowNoNumber`, which is expected to fail.
