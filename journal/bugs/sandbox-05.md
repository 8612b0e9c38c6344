# sandbox/05: script state vanished with no exception

**Found by.** An independent, model-run test of the sandbox.

**Symptom.** Counts kept in an array's named property, in a function, or in a `Set` that a `toJSON` returned started again at every message.

**Cause.** The only guard was a throwing `toJSON` on a list of prototypes.

**Fix.** [The second script engine](../second-script-engine.md) checks each value after its `toJSON`, against the classes that JSON can hold (`json_checks.h`). In the state it also refuses functions, symbols, `Infinity`, private fields and an array's other properties. `NaN` still becomes `null`, as documented, and outputs still omit what `JSON.stringify` omits.

**Cost.** A script that left such a value in its state without needing it now traps. Data that is not plain costs one more call for each value.

**Test.** `ScriptTest.failureTrapsWithTheReason`.
