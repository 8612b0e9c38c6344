# assumptions/05: `--follow --keep 120` makes no backup for 11 minutes

- **Found by:** An independent, model-run test of assumptions about other systems.
- **How it showed:** With 240 partitions and S3 requests of 20 ms, the second backup came after 677 s and 29,406 reads.
- **Cause:** Retention read every index of every kept backup, one request at a time, between two backups. Deletions and the check before a manifest were serial too.
- **Fix:** A backup names its base in an empty object, so retention [reads only the oldest](../backup-retention.md) kept one. Small requests run on 32 threads.
- **Cost:** One more object per backup. Backups by earlier releases name no base, and are read once per process, in parallel.
- **Test:** `RetentionTest`.
