# Outputs for thousands of tenants over HTTP

**Problem.** Event streams stopped at 30 to 63 per cluster, and could not read a cluster-wide subscription. Polling 3,000 idle tenants cost 5 CPU-seconds a sweep, and two workers each got every output.
`pawl outputs | worker` lost 783 of 12,000 alerts in three kills, because it commits what it has printed.

This entry was written afterwards, from the code. The alternatives were not built.

## Sharing outputs

| Option | Verdict |
|---|---|
| Consumer groups, in which the cluster assigns partitions | Needs membership, leases and fencing. A supervisor that restarts worker N does the same job |
| Shards by a hash of the key | Every worker would read every partition, and each partition would need a cursor per shard |
| Shard `I/N` is every Nth partition | Chosen. A key has one partition, so its order holds. A subscription keeps one cursor per partition, so N can change between runs |

The price is that there can be no more workers than partitions, and that nothing takes over from a dead one. A cursor names its shard, so committing it cannot release another shard's outputs.
`outputs --exec` commits a batch only after its command has exited with 0.

## One watcher for many streams

A consumer holds a long poll in every partition. For 3,000 streams and 63 partitions that is 189,000 polls, renewed every 5 s. Instead, each node's `OutputWatcher` holds one poll per partition, whose answer names
the streams with new outputs, and only their consumers read.

- The watcher passes on no output. Each consumer reads with its own token and cursor, so permissions, memory accounting and `CURSOR_EXPIRED` work as without it.
- A consumer registers before its first read, and announcements are remembered. So an output that commits between a read and the next wait is not missed.
- After a failed poll the watcher wakes every consumer of that partition. That costs reads, and never an output.
- Each consumer still polls one partition, so that an idle stream notices a revoked token or its removal.

Opening a stream still reads every partition once, and a commit over HTTP reaches each partition of its shard. [The manual](../docs/http.md#throughput) has the measurements.
