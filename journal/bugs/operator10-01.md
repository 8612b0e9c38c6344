# A copy with one lagging disk took over a node of the original

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Node 1 was down while node 4 was added. After `node set-address` for a copy of all disks, the original's node 4 joined the copy, which then applied the original's messages.
- **Cause.** Node 1's disk listed three nodes, so it adopted three addresses and invited the others. They kept the original's address for node 4, under the higher revision, and invited that node.
- **Fix.** A node adopts the addresses of a moved cluster only from an invitation that has its own address, and one for each node that it knows. Invitations now name the removed nodes, so a disk that has missed a removal still joins. The membership check also passes on the new addresses, not the catalog's, to a node that lacks a member.
- **Cost and limits.** Invitations have one more field, which build b222fc28 ignores and does not send. If a whole cluster moves in the middle of an upgrade, a disk that has missed a removal joins only when an upgraded node invites it.
- **Test.** `CopiedClusterTest.addressesTakeEffectWithTheLastProposalAlthoughOneDiskLacksANode`. `nodeWhoseDiskListsARemovedNodeJoinsTheMovedCluster` guards against a check that is too strict.
