# A stopping leader returned leaderships to a node with an expired certificate

- **Found by** an independent, model-run test of the fix of `bug-loss6-01.md`.
- **Symptom.** The certificate of node 3 expired, and nodes 2 and 1 restarted in turn under 2 MB/s. One or two of 24 partitions stayed without a leader, and the status advised accepting a loss although every disk was intact.
- **Cause.** Only the stop's own handover passed over a node that refuses requests. While the pacer delayed it, the return to the preferred node chose node 3, which could not hear node 2 and demoted it.
- **Fix.** The check is in `Handover.isReadyToLead`, so it covers every handover of a stopping node.
- **Cost.** See `bug-loss9-01.md`.
- **Test.** `PlannedHandoverTest.stoppingLeaderRefusesATransferToANodeThatDeclinesLeadership`.
