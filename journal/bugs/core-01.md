# An accepted loss during a repair elected two leaders

- **Found by** an independent, model-run test of overrides, moves and zones.
- **Symptom.** Two nodes led one term, one exited, and the older log won.
- **Cause.** A partition's election consulted only the candidate's own voters. During a move, two survivors' memberships can have no running node in common.
- **Fix.** The override lists the running nodes that hold an entry of each group, and an election that gives up data needs the consent of each. The status prints one command for all waiting groups.
- **Cost and limits.** A holder that stops after the command blocks the election until the command is repeated. The node that receives the command must run 0.2.0.
- **Test.** `LossDuringMoveTest.groupContinuesFromTheNewestLogAtEveryStep`.
