# A restore past the module pool ended every node

**Found by** an independent, model-run test of the operator's tools. 558 MB of modules were restored into a pool of 90 MB, and the nodes exited at every start.

**Cause.** Only a deploy was checked against the pool.

**Fix.** The catalog's leader loads and measures a request's modules before it commits them (`RestoreAdmission`), and counts the binaries that came before them.
On a refusal the command discards the restore. Only the pool's total counts, so that a backup fits into a cluster like its own in any order of tenants.

**Cost.** The leader loads each module twice, and a request has at most 8 streams with new code. Before cluster version 3, the command reports the refusal as `OUTCOME_UNKNOWN`, and does not discard the restore itself.

**Test.** `ModuleLoadingTest.aRestoreIsRefusedIfItsModulesExceedThePool`.
