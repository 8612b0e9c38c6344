# Suspected bugs of replication that did not show

Each case was a model-run test on a shared machine. One run that passes does not explain the earlier observation.

| Suspicion | Run | Result |
|---|---|---|
| J20: stalls and lost leaders at scale | 30 real nodes of 256 MiB, 2,000 messages/s, and a pause of the catalog's leader for 24 s. 300 nodes were not run | The longest stall was 1.1 s in the pause, and 1.8 s at the start. The catalog had one election until the stop, and the status answered |
| J21: a follower's apply lag delays a failover | Three real nodes with 188 MiB of 64 KiB states and `instance-memory-mib=32`, at 1,000 messages/s. One was paused for 20 s, and another killed | The longest stall was 1.2 s. The lag still has no bound; a follower with slow reads was not run |
| J21 under overload | The same with 16 MiB, at 20,000 messages/s | Messages queued for up to 18 s, and for 9 s before any fault. Every 10 s of the faults acknowledged over 168,000 |
| J30: a run of `verify faults` ended early | 120 s with 16 faults | It finished with no violation |
| J30: an overloaded `rewrite` run failed its verification | 300,000 messages/s offered to nodes of two cores | All 50,000 states matched |
| J30: `sourcesShareBatches` failed once | 300 repetitions | All passed. The connector benchmark, the duplicates, the audit's counts and the rollout's stall were not run |
| A snapshot's last acknowledgement is lost | `SnapshotTest.lostLastAcknowledgementDoesNotRepeatTheSnapshot` | The follower recovers with no further snapshot |
| `MembershipChange.canReplace` demotes neither of two dead voters of five | `MembershipChangeTest.twoDeadVotersOfFiveAreReplaced` | The group commits, and both are replaced. Four voters must remain, so a demotion would leave a dead one among them |
| An emptied replica's votes during moves and overrides | `SimulationTest` with damage reports to running replicas added, on 1,400 seeds in each mode | No invariant broke. Three seeds stalled because of the harness: it damaged a second replica too early, drew no override, or gave no settled membership |
| `ProxyPoll` makes a replica normal too early | `SimulationTest` with no delay of that poll and lasting one-way cuts, on 400 seeds in each mode | 1,500 such polls completed, and no seed failed |
