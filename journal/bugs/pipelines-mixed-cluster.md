# pipelines-mixed-cluster: `cluster status --pipelines` says "malformed frame"

- **Found by:** A model-run test of a cluster with nodes of b222fc28.
- **How it showed:** The command printed the status, and then `INVALID_ARGUMENT: malformed frame: unknown kind of Request`.
- **Cause:** A partition's leader on b222fc28 cannot decode `ListPipelines`.
- **Fix:** The command reports that refusal as "--pipelines needs release 0.2.0 on every node". It does not test the cluster version, since upgraded nodes answer at version 2 too.
- **Test:** `PipelineReportTest.refusalByAnEarlierReleaseNamesTheUpgrade`. The message was also checked against a node of b222fc28.
