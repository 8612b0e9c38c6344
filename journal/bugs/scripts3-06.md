# scripts3/06: a rollback of driver_fatigue.wasm alerted falsely

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** After a rollback to the binary of build b222fc28, it reported 270 minutes of driving after 143.

**Cause.** The fix of user/11 changed the state's form with no `on_upgrade`, so the earlier binary read a time as its bitmap.

**Fix.** The example exports `on_upgrade`. The JavaScript form needs none, because its earlier version replaces a state that it does not know.

**Cost.** A rollback leaves converted instances on the later version.

**Test.** `DetectorExamplesTest.spansHaveTheirOwnLayout`.
