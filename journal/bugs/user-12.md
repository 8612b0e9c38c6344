# user/12: fuel_theft alerted on listed glitches

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** A level of 0 for 35 s reported the whole tank as stolen. An odometer that stuck or read 0 across two hours gave a theft of 40 l.

**Cause.** Three zeros 16 s apart confirmed a loss, and only an odometer that jumped was doubted.

**Fix.** Those zeros must be 30 s apart. An unchanged odometer is doubted if the vehicle is moving on both sides of a gap, or if it reads 0 across 10 minutes.

**Cost.** A tracker whose odometer always reads 0 shows no theft across a long gap.

**Test.** `DetectorExamplesTest.levelOfZeroIsBelievedOnlyAfterAMinute` and `unchangedOdometerAcrossAGapIsBelievedOnlyWhileParked`.

**What remains.** An odometer that sticks across a trip with no reports, which starts or ends at under 20 km/h, still looks like a theft from a parked vehicle (`odometerThatSticksAcrossAGapThatEndsParkedRaisesNoAlert`, an expected failure).

**No complete fix is possible.** A vehicle makes a round trip of two hours from its depot, with its tracker offline and its odometer stuck. Another stays there with its tracker off, and the same 58 l are stolen.
Both send the same times, odometer, position, speed and levels, and only the second needs an alert. The test's trip has such a twin too: a parked vehicle whose receiver repeats its last speed after it loses the signal.
