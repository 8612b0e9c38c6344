# The check for a second CSV header errs both ways

Found by an independent, model-run test of this round's fixes. Below `vehicle_id,speed,fuel,lat`, `pawl send` sends the header `VehicleId,Fuel,Speed,Latitude` as data.
Below `sensor,source,metric,temperature`, it refuses the row `s1,sensor,temperature,21.5`. Build b222fc28 does both too.

**Cause.** CSV does not mark a header, so [the check](user-08.md) compares a row's values with the column names.

**Fix.** A row that has a number is data, and one with two names is a header if a name stands below a number.

**Limits.** A header that keeps fewer than two names, and not the key column's in its position, has the form of a row of text, and is sent as one.

**Tests.** `InputOptionsTest.refusesASecondHeaderThatRenamesTheKeyAndAnotherColumn` and `rowMayContainTheNamesOfTheKeyAndAnotherColumn`.
