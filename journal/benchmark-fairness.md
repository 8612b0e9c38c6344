# A fair comparison with Kafka Streams

The 0.1.0 comparison had four weaknesses, each of which could move the ratio.

| Weakness | Change |
|---|---|
| Each of Pawl's generator threads sent to its own partitions, which batches better than real producers do | `--all-partitions`, and a run of it in the comparison |
| Kafka Streams had no latency limit, no standby state and, at its fastest, no fsync, so it did another job | The `same_job` run has all three, and shares Pawl's rate search |
| Warm-up messages that were overdue were dropped, which hid a backlog at the start | They are sent, and count in the first window |
| A slow window could not be attributed | Each window has its steal time and the p99 of its WAL syncs, from the worst node |

The sync durations are cumulative counts in fixed buckets, so that several clients can sample a node without resetting each other's figures.

No comparison has been measured with these changes yet. The figures in `docs/performance.md` are those of 0.1.0.
