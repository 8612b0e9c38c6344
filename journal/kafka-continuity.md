# Proving that a Kafka connector omitted nothing

Release 0.1.0 promised exactly once, and independent checks lost records in five ways. All had one cause: a position was a number that any code
could set, and a missing one meant "start anywhere". [The first design](kafka-connectors.md) had been checked against Kafka's Javadoc. This one
was checked against the source of `kafka-clients` and `kafka-storage` 4.4.0.

## What Kafka's source says

| Assumption | Source | Outcome |
|---|---|---|
| `nextOffsets()` lists the partitions that advanced | `FetchCollector.fetchRecords`, `Fetch.add` | **Wrong.** It lists every fetch that was collected. An empty one has no leader epoch, and is returned whenever another partition advanced in the same poll |
| A broker answers only for partitions with new records | The failing tests | **Wrong.** It also answers in a new fetch session, after a partition rejoins one, and when the high watermark or the log's start moves |
| A paused partition raises no error | `FetchCollector.collectFetch` | **Wrong.** A fetch is initialized before the pause is checked. So an out-of-range error only restarts the partition from its checkpoint, and that decides whether anything was lost |
| An offset without an epoch is validated | `SubscriptionState.validatePosition` | **Wrong.** It is skipped. Such an offset, from an operator or from 0.1.0, now gets the epoch of the record before it |
| The end of an epoch that retention dropped is exact | `LeaderEpochFileCache.endOffsetFor` | **Wrong.** The answer is the log's start. A truncation to exactly there is reported, not resumed |

The second row explains why the reports looked unrelated. A broker's restart, a full buffer, a transactional producer and harmless retention
each cause an empty fetch. Its position, with no epoch, sorted below every waiting record, and became the minimum that was committed. My first
guess for "harmless retention, then a rebalance" was a commit that lagged by a second. That is a false alarm, not a loss; it is fixed too, by a
commit before each revocation.

Two of the tests passed against 0.1.0 at first. The empty answer must share a poll with records of another partition, so the tests now hold the
fetch open, or suspend the source, until both exist. Then 0.1.0 committed offset 150 with 100 records waiting, and applied 27 of 5,000.

## A missing offset

A partition with no offset may be new to the group, added since, or expired. Only the first may start at the log's start.

| Option | Verdict |
|---|---|
| Commit the start offset at assignment | Covers an empty topic only |
| Treat any offset of the group as proof that it has run | Covers an added partition, but races between members at the first start, and ends with the expiry |
| Compare Pawl's marks with the log's start | With routing by header or key, only records name the streams, and those may all be gone. The highest mark also says nothing about a Pawl partition that was refused. Kept for a group that expired under 0.1.0 |
| A compacted topic with a copy of each checkpoint, and the offsets of the first start | Chosen. It is exact for every routing. It costs a topic, and a permission to create it |

The group's offset stays the authority, so that lag monitors and `kafka-consumer-groups.sh` keep working. The copy is read only when that offset is
missing or was reset, and is written without waiting: one that lags can only report a loss that did not happen.

## When Pawl loses data

After an operator's override, marks can be behind the group's offset. A checkpoint therefore stores the sum of all partitions' history epochs;
the list itself could exceed the 4 KiB of an offset's metadata. Each mark carries its partition's epoch, so the source notices before it sends a
record that would move a mark past the lost ones. An idle source asks every 5 s.

A fixed stream resumes at its lowest mark. For the other routings, opening every stream to find the lowest mark would not help: one stream with
no message in some partition gives the log's start anyway. So they read again from there, but not from before an offset to which an operator had
skipped.

## The sink

| Detecting a lost transaction | Verdict |
|---|---|
| Offsets that do not rise | Cheap, and kept. But it needs a later write, and another producer or the sink's own aborted records can refill the log before the next start |
| The leader epoch of the last record | `RecordMetadata` has none |
| Store each partition's last offset and output id in the transaction, and read them back after each election | Chosen. It costs a flush and one `ListOffsets` request per transaction |

A plain `--accept-data-loss` flag would stay in a supervisor's configuration and hide every later loss, so the option names the one record.

## The fault run

`bin/test-kafka-faults` has two pipelines. One has three replicas and a transactional producer, and may report only the retention of unread
records. The other has two replicas and unclean elections. They are separate because an election that loses a transaction's marker blocks every
`read_committed` reader, including the checker. The checker reads the input whenever all replicas are in sync, before retention drops any of it.

These runs took 4 to 7 minutes each, on a shared 32-core machine, as the code was completed:

| Connectors | Seed | Faults | Records applied | Records reported | Outputs reported | Violations |
|---|---|---|---|---|---|---|
| 0.1.0 | 1 | 12 | 133,878 | 700 | 0 | 3,104 records and 1,324 outputs, neither delivered nor reported |
| New | 1 | 12 | 142,839 | 1,536 | 1,269 | None |
| New | 2 | 24 | 247,670 | 5,798 | 6,965 | None |
| New | 3 | 24 | 257,884 | 5,525 | 6,165 | None |
| New | 4 | 24 | 249,697 | 4,780 | 8,215 | None |
| New | 5 | 24 | 252,483 | 5,599 | 6,528 | 9 records; see below |
| New, with the corrected operator | 5 | 24 | 231,467 | 5,231 | 8,358 | None |
| New, with the corrected operator | 6 | 24 | 241,978 | 6,702 | 6,923 | None |

Seed 5 failed because of a wrong assumption of mine: that a stale replica's log is a prefix of what the source has read. The stale broker had
been the leader, and had offsets 2511 to 2519 that it never replicated. The source stopped with "records before offset 2520 may be unread; reset
to at most 2520". The run's operator reset the offset to 2520, which skips them. The first response, in the last two rows, was to let the operator
reset 200 offsets lower. A model-run review rejected that: the number came from knowing the workload, and a real operator had only an upper bound.

## A lost leader epoch

Kafka answers a question about a lost epoch with the end of an earlier one, which only bounds the divergence from above.

| Option | Verdict |
|---|---|
| Stop, and name the upper bound | The obvious reset loses records, as seed 5 showed |
| Read again from the log's start | Loses nothing, but the marks are in the lost epoch, so every retained record becomes a dead letter. Kept as the advice when nothing better is known |
| Keep where each epoch that was read ended, and find the latest one that the log shares, as a follower does | Chosen. It is exact, needs no operator, and 32 epochs take under 700 bytes of metadata |

The fault run's operator again does exactly what an error says. In these runs of 24 faults, no source needed it after an election:

| Seed | Records applied | Records reported | Outputs reported | Violations |
|---|---|---|---|---|
| 5 | 239,052 | 3,283 | 3,394 | None |
| 7 | 240,357 | 3,937 | 6,010 | None |

Three cases had been left undetected:

| Case | Outcome |
|---|---|
| A source that has read nothing, and so has no epoch | Its position was the log's start. That moves back only when a stale replica is elected, and the source then follows it. The epoch of `ListOffsets` was rejected, because a clean election forgets an epoch without records |
| A lost abort marker in the sink's topic | `DescribeProducers` shows the open records, and the sink aborts one more. `Admin.abortTransaction` needs a cluster permission, and would let a fenced sink abort its successor's transaction |
| Retention up to exactly the committed offset | Stays. The broker's state is the same as after a clean election in an idle partition whose records have all expired |
