# operator12/03: two `--follow` commands abort each other for ever

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** With backups of 25 s, neither of two targets got one in 150 s.
- **Cause:** A partition held one cut, and each retry replaced the other command's.
- **Fix:** A partition holds up to four cuts, and replaces the one that was used longest ago. Only two pauses that overlap still end one attempt. Taking turns would double the loss window of both targets.
- **Cost:** A cut that a failed attempt leaves keeps its files for up to a minute.
- **Test:** `RestoreCompletenessTest.backupKeepsItsCutWhileAnotherTargetGetsOne`.
