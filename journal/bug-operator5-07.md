# operator5/07: the status is healthy before a rebuilt disk has its history

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** Three disks were replaced in turn, each after `cluster status --wait`. Up to 170 of 400 rebuilds then failed.
- **Cause:** Only moves waited for the copy.
- **State:** Open. Counting a replica as cold until its copy ends fixed the test and the case on real processes. But `LocalClusterTest.rebuildsEachWipedNodeUnderLoad` then reached its tenant's backlog quota, probably because its load ran during the longer waits.
- **Test:** `HistoryCopyWaitTest.statusIsHealthyOnlyOnceAReplacedDiskHasItsHistory`, expected to fail.
