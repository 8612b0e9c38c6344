# A consumer stalled on a saturated link

Found by an independent, model-run test of the clients.

**Symptom.** With 240 partitions at 24 Mbit/s, reads timed out while their replies were queued, and their repeats queued behind those.

**Cause.** Calls were extended only if a single frame took 500 ms.

**Fix.** They are extended once no read has ended between two frames for 500 ms, and a read of outputs for as long as that lasts. A first version took
a read that ended inside a length prefix for one between frames, which the test showed.

**Cost and limits.** While a client's link is saturated, its other calls can take up to 10 minutes longer to time out.

**Test.** `RoutingTest.callsDoNotTimeOutWhileShortRepliesQueueOnTheLink`.
