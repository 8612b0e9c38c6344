# scripts3/03: fuel_theft reported normal use across a step of over 90 days

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** A wrong time after hours of idling, or 100 days of storage, raised a false alert.

**Cause.** The fix of [missed-thefts](missed-thefts.md) assumed that such a step took 10 minutes.

**Fix.** That change is undone, since a false alert is worse than a missed one.

**Cost.** A theft beside such a step is missed again.

**Test.** `DetectorExamplesTest.normalUseAcrossATimeStepOfMonthsRaisesNoAlert`.
