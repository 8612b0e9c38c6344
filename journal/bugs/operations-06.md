# operations/06: `--follow` stops all pipelines while one partition is down

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** Forwarded messages of available partitions waited up to 29 s, in every minute of the outage.
- **Cause:** A cut paused forwarding everywhere, and then waited 30 s for the missing partition.
- **Fix:** An attempt first asks every partition for its epoch, and pauses nothing until all have answered. During the pause it pings the partitions that it waits for, and resumes once a ping is unanswered for 2 s. That timeout doubles with each attempt. A deadline for the cut itself would fail every backup whose flush takes longer.
- **Cost:** One more call per partition and backup. A partition that fails during the cut stops the others' forwarding for up to 4 s, in the first attempt.
- **Test:** `ClusterCutTest`.
