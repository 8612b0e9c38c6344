# A restore reuses the number of a lost version

- **Found by** an independent, model-run test of accepted losses and restarts.
- **Symptom.** After a loss undid a `config set`, a backup, a restore and a deploy, 19 of 30 instances skipped `on_upgrade`.
- **Cause.** A restored module has a new id, so its version numbers skip nothing, and a backup has no layouts of lost versions.
- **Open.**
