# The status was healthy while every disk hung

- **Found by** an independent, model-run test of suspected faults.
- **Symptom.** No problem was listed after a minute, and `/readyz` was 200.
- **Cause.** Neither knew of commits or syncs.
- **Fix.** Both report a leader that has not committed, and a sync that has been pending, for 5 s.
- **Cost and limits.** A disk that nothing writes to is not noticed.
- **Test.** `AvailabilityTest.statusListsHungDisksAndLeadersThatCannotCommit`.
