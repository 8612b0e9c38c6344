# D4, W2 and W3: restarts that no node can judge

- **Found by:** An independent, model-run reading of the documents.
- **How it shows:** Two intact nodes that restart beside a dead one wait (D4). Old disks of which no running node has a newer mark continue without what they lack (W2, W3).
- **Cause:** To the running nodes, an old disk looks like a current one.
- **State:** No fix is possible within the promises. Each case has a second run, in which the running nodes have the same disks and hear the same peers, and which needs the opposite answer.
- **Test:** `RestartLimitsTest` has both runs of each case. The first is an expected failure.

| Case | First run | Second run | What separating them would cost |
|---|---|---|---|
| D4 | A and B restart intact, and should continue without C | A and C commit, and A returns with its earlier disk: they must wait for C | Every commit on all three disks, so one slow replica stops intake |
| W2 | A and B return with earlier disks and C with none: they should wait | The power failed when those copies were taken, and C lost its disk: they must continue | An operator after every power loss that damages one disk, although a minority's loss needs none. Three old disks would still pass |
| W3 | B is cut off, A and C commit, C dies and A returns with its earlier disk: the plain override should be refused | Nothing was committed: it must work | Refusing every plain override, which saves no data. Faster marks cannot help, since only A and C could hear them |

A counter outside the data directory returns with a machine's snapshot too. A witness outside the cluster is a fourth node, with the same cases.

Since 0.3.0, this wait follows only the reboot of a machine: see [proven restarts](../proven-restarts.md). [The last round](../last-round.md) names the current tests.
