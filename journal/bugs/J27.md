# A leader that could not serve refused followers that stall

- **Found by** an independent, model-run reading of the journal.
- **Symptom.** In a simulated group, a leader with a wrong clock kept its leadership.
- **Cause.** A handover refused every target whose loop stalls more than the leader's.
- **Fix.** Stalls count only while the leader itself can serve requests.
- **Cost and limits.** None.
- **Test.** `StallTest.leaderWithAWrongClockHandsOverToAVoterThatStalls`.
