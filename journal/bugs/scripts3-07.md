# scripts3/07: the JSON checks exhaust the fuel of very large values

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** A state of 64 KiB or an output of 60,000 numbers traps on the second engine if it contains a `Date`. Both run on the first.

**Cause.** A value that the plain encoder refuses goes through a replacer, which adds 8 to 24% of fuel.

**Fix.** The serializer calls the check directly, and skips the keys and separators that it does not need. Ten shapes of state now take 0.3 to 13% less fuel than on the first engine.

**Tests.** `ScriptTest.checkedStateNeedsNoMoreFuelThanOnTheFirstEngine` and `largeOutputWithADateFitsTheMaximumFuel`. The latter replaces a test that allowed 2,000,000 fuel, of the nearly 100,000,000 that the first engine needs.
