# missed-thefts: fuel_theft missed a theft beside a clock jump

**Found by.** An independent, model-run test of users' workflows, which did not trace it.

**Symptom.** With reports every 300 s, a theft near a run of wrong times raised no alert.

**Cause.** Reports over 15 s apart each count as a gap, so the second wrong time overwrote the copy of the track from before the jump. A jump back restarts the track, and one ahead allows for any amount of idling.

**Status.** Open. Keeping the expected level across a jump of over 90 days raised [false alerts](scripts3-03.md), and was undone.

**Test.** `DetectorExamplesTest.clockChangeBetweenInfrequentReportsDoesNotHideTheft`, an expected failure.

**Also tried.** Keeping the level at every jump back of a moving vehicle found those thefts but lost others: the track from before the jump was then discarded as stale. A lasting jump ahead gives the same reports as a gap with idling.

**No fix is possible for a lasting change.** A vehicle loses 30 l to a thief while its clock changes by S. Another idles unreported for 8 hours, uses 30 l, and its clock changes by S minus 8 hours. Their reports are equal for
every S. A clock that returns after a few reports can be told apart, and remains unfixed.
