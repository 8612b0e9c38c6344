# missed-thefts: fuel_theft missed a theft beside a clock jump

**Found by.** An independent, model-run test of users' workflows, which did not trace it.

**Symptom.** With reports every 300 s, a theft near a run of wrong times raised no alert.

**Cause.** Reports over 15 s apart each count as a gap, so the second wrong time overwrote the copy of the track from before the jump. A jump back restarts the track, and one ahead allows for any amount of idling.

**Fix.** Across a jump of over 90 days, with an odometer that continues, the track keeps its expected level.

**Test.** `DetectorExamplesTest.clockChangeBetweenInfrequentReportsDoesNotHideTheft`.

**What remains.** Shorter jumps (`clockChangeOfADayDoesNotHideTheft`, an expected failure). Keeping the level at every jump back of a moving vehicle found those thefts but lost others: the track from before the jump was then discarded as stale. A lasting jump ahead gives the same reports as a gap with idling.
