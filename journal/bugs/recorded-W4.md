# recorded/W4 and recorded/H3: an override beside a node that sends but does not answer

- **Found by:** A model's review of this journal; [loss9/02](loss9-02.md) had left both open.
- **How it showed:** `proceed-without` reported success and changed nothing if the node with the expired certificate sent only to partitions or to other nodes, or with `--accept-data-loss` (W4). After a reboot beside that node, groups wait until it is stopped or renewed (H3).
- **Cause of W4:** Only the catalog replica of the node that got the command was asked whether it still heard the named node.
- **Fix of W4:** Each node's status lists the peers that any of its loops has heard in the last second. The override is refused, with or without a loss, if a named node does not answer but is on such a list. A first version used the second poll's statuses, and so covered a process that had started after the command; `DataLossTest` caught that.
- **Cause of H3, now complete:** The node's frames end its exclusion (`Peers.onFrame`). They also make it count as a running witness, whose marks a rebooted replica awaits (`Recovery.isAwaitingDiskEvidence`). With the first alone removed, none of 13 groups served. With both, all 13 had leaders within 20 s of an override.
- **H3 stays open.** That change makes an override ignore a running node that may hold newer data, or the proof that a disk is old. It would save the operator only the stop of that node, which the refusal asks for. Without an override, nobody can reach the node, so this is a reboot beside a dead node, where resuming is unsafe.
- **Cost:** The command waits 1.5 s longer if a named node has just stopped. A node of 0.3.0 lists no peers, so the check is incomplete during an upgrade.
- **Tests:** `AvailabilityTest.overrideIsRefusedForANodeThatSendsOnlyToAnotherNode`. `groupsRecoverFromARebootBesideARunningNodeWithAnExpiredCertificate` remains an expected failure.
