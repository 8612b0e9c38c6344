# After a crash, one offline Kafka partition stopped the source

Found by an independent, model-run test of the fixes to the Kafka connectors. The restarted source applied nothing from two available partitions, and exited after 60 s. Build b222fc28 went on.

**Cause.** The assignment waited for the end of each partition, which bounds what the crashed owner may have delivered.

**Fix.** `StreamBindings` requests the end without waiting, and repeats the request until it succeeds. Until then, the partition's progress stays open and it binds no
recreated stream. The request checks for a leader first, since Kafka's `listOffsets` otherwise fetches metadata without a backoff.

**Cost.** For a recreated stream, the unknown range reaches up to the time at which the partition is available again.

**Test.** `SourceShutdownTest.offlinePartitionDoesNotStopTheOthersAfterACrash`.
