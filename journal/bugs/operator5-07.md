# operator5/07: the status is healthy before a rebuilt disk has its history

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** Three disks were replaced in turn, each after `cluster status --wait`. Up to 170 of 400 rebuilds then failed.
- **Cause:** Only moves waited for the copy.
- **Fix:** The status counts the replicas that are copying history and reports them as a problem, and `cluster status --wait` waits for them. `LocalCluster.waitUntilReady` still waits only for normal replicas: a first attempt made it wait too, and the unthrottled load of `LocalClusterTest` then reached its backlog quota.
- **Cost:** After a rebuild, `--wait` takes as long as the copy: some 30 s per node under that test's load.
- **Test:** `HistoryCopyWaitTest.statusIsHealthyOnlyOnceAReplacedDiskHasItsHistory`.
