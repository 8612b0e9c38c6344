# scripts3/07: the JSON checks exhaust the fuel of very large values

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** A state of 64 KiB or an output of 60,000 numbers traps on the second engine if it contains a `Date`. Both run on the first.

**Cause.** A value that the plain encoder refuses goes through a replacer, which adds 8 to 24% of fuel.

**Status.** Open, with no fix tried. The checks stay, because without them state was lost silently. They could move into the serializer, or the plain encoder could handle dates.

**Test.** `ScriptTest.largeOutputWithADateFitsTheDefaultFuel`, an expected failure.
