# assumptions/02: a restarted source verified for ever

- **Found by:** An independent, model-run test of assumptions about Kafka.
- **How it showed:** With 256 partitions it stalled for 35 s on loopback. Beyond `max.poll.interval.ms` it was expelled, and began again.
- **Cause:** It verified all partitions between two polls, with about five new consumers for each.
- **Fix:** One new consumer reads the last sampled record of up to 256 partitions (`LogVerifier`). The others take the earlier way, for 50 ms per turn or one partition. Threads were rejected: a new consumer is mostly CPU time. Start offsets are fetched together too.
- **Cost:** While a partition has no leader, each new connection delays the thread by up to 2 s for 256 partitions. After an election or a reset, partitions are still checked singly.
- **Test:** `ManyPartitionsTest`.
