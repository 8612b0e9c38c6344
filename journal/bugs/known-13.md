# A pause of one node and the death of another stop a group

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** The group waited, and a plain `proceed-without` succeeded without helping.
- **Cause.** The paused node C was demoted, so A and B were the only voters when B died.
- **Fix.** The plain command is now refused, and names the one that helps. The wait remains. A cannot tell a dead B from one that is cut off. If A continued with C and then lost its disk, A and B would see exactly what they see when A restarts beside a dead C, in which case they must continue. They would drop what A and C had committed. So at most one of these two cases can continue without an operator. A later demotion only moves the wait to the other case, and demoting at the restart is too late, since it needs both voters.
- **Cost and limits.** None beyond the wait.
- **Test.** `AvailabilityTest.statusNamesTheCommandThatReplacesOneOfTwoVoters`.

Fixed in 0.3.0: see [takeovers](../takeovers.md).
