# scripts3/01: driver_fatigue took a short silence for a break

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** With reports over 60 s apart, a silence of 30 to 42 minutes reset the driving time. The fix of user/11 introduced this.

**Cause.** A single report counted only with a neighbor on both sides, so a silence grew by the reports at its edges.

**Fix.** A report also counts if the one that arrived before or after it is within 16 minutes of it.

**Cost.** 8 more bytes of state. Infrequent reports that arrive shuffled can still lengthen a silence.

**Test.** `DetectorExamplesTest.silenceBetweenInfrequentReportsIsABreakFrom45Minutes`.
