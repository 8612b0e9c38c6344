# A crash beside an expired certificate halts groups, and `proceed-without` has no effect

- **Found by** an independent, model-run test of the fix of `bug-loss6-01.md`.
- **Symptom.** The certificate of node 3 expired, node 2 restarted, and node 1 then crashed and restarted. The catalog and 8 of 12 partitions had no leader. `proceed-without 3` reported success, but they still waited. No data was lost.
- **Cause.** Neither restarted node can connect to node 3, so they wait as in `bug-D4.md`. Node 3 can still connect to them, and each of its frames ends its exclusion (`Peers.onFrame`). That is not the whole cause, and the rest is unknown.
- **Tried and failed.** With the exclusion kept despite those frames, the test below still failed. That change would also let an election ignore a node that has returned with newer data.
- **Partly fixed.** A plain `proceed-without` is refused if the named node has sent a frame to the receiving node's catalog replica in the last second. On real processes the command now fails, and succeeds once node 3 is stopped.
  Testing the connection's state did not work there, since each failed attempt to connect to node 3 counts as a disconnection.
- **Cost.** The command waits for 1.5 s if it arrives within a second of the node's last frame.
- **Open.** The groups still wait: renew the certificate, or stop node 3 before `proceed-without 3`. The command still succeeds if node 3 sends only to partitions or to other nodes, or with `--accept-data-loss`.
- **Tests.** `AvailabilityTest.overrideIsRefusedForARunningNodeWithAnExpiredCertificate`. `groupsRecoverFromACrashBesideARunningNodeWithAnExpiredCertificate` is an expected failure, and
  `overrideEndsTheWaitForAStoppedNodeWithAnExpiredCertificate` shows the workaround.

Since 0.3.0, this wait follows only the reboot of a machine: see [proven restarts](../proven-restarts.md). [The last round](../last-round.md) names the current tests.
