# After 10 s of a stop, a leader handed over to a node with an expired certificate

- **Found by** an independent, model-run test of the fix of `bug-loss6-01.md`.
- **Symptom.** As in `bug-loss9-03.md`, for 6 of 12 partitions, while a hot key kept node 2 busy throughout the stop of node 1.
- **Cause.** After 10 s, a stopping leader dropped the check of the target's fitness together with the pace.
- **Fix.** It drops only the pace. From then on, it hands over to a node that refuses requests only if no other running voter is normal and fit.
- **Cost.** If that other voter stays cold or behind for the whole stop, the leader exits without a handover, as in a crash (`bug-loss9-02.md`).
- **Test.** `PlannedHandoverTest.stoppingLeaderPrefersABusyNodeToOneThatDeclinesLeadership`.
