# Connector bindings live in Pawl

**Problem.** Release 0.2.0 kept, in the compacted topic `pawl-offsets-NAME`, which stream each name had referred to ([kafka-stream-starts](kafka-stream-starts.md)). Five bugs had that one cause.
Kafka does not fence the topic, so a paused owner bound a new stream at its outdated progress (expelled-member). The source had to list every idle name itself, up to a limit (kafka9/03). It could not tell a removed stream from
a lost one (clients5/05). A sink whose cursor topic was empty looked new (clients9/03). And an operator's topic with retention forgot everything (`reports/41`).

## Design

The catalog has four kinds of `ConnectorBinding`, from cluster version 4 on. Backups hold them.

| Row | Written | Bound |
|---|---|---|
| `UsedName`, two 64-bit hashes | At a stream's removal, or before a source's first dead letter for a missing name | 16,384. An eviction makes every later stream a namesake, which is safe |
| `Namesake` | At the creation of a stream under a used name | One per stream |
| `SourceStart` | Once per namesake and Kafka partition, by compare-and-set, before its first record | 4,096 per stream |
| `SinkName` | After a sink's first cursor, and before it releases an output | 1,024 per stream |

Other streams cost no row. A record below a start is skipped if it is below the highest offset ever committed and the earlier stream was removed on request, with no accepted loss or restore since. Otherwise it is an `OUTCOME_UNKNOWN` dead letter.

## Where a namesake starts

The start must be above every record that any member, even a paused one, gave to an earlier stream.

| Option | Result |
|---|---|
| The log's end after the new id is seen, as first designed | Safe, but the record that reveals the new stream is always below it. So every recreation turns the first records into dead letters, as does a whole backlog after a clean stop. Several existing tests promise otherwise. Not built |
| A flag "closed" in the last commit, and the session timeout as a lease | Exact, but depends on a clock |
| A maximum in the compacted topic | One key is overwritten by a paused owner. A key per owner cannot be deleted safely, and a key per value leaves a day of tombstones |
| Kafka transactions, which fence | Need new ACLs and a transaction coordinator, which a single broker lacks by default |
| An exact bound in the group's commit, which Kafka fences | No commit succeeds during a rebalance, which lasts 45 s after a kill and restart. All partitions would stall, and timers would raise false alerts |
| **That bound, ahead by the last minute's offsets** (`DeliveryBound`) | Chosen. Exact for a running source and after SIGTERM. After a crash it is capped by the log's end, which is the first option |

An owner finds a start only after a commit that followed the lookup, which proves that it still owned the partition. With the bound, the rule "deliver nothing after a failed commit or a session timeout" was unnecessary, and is deleted.
A copy of the checkpoint is not fenced, so after a reset or an expiry of the group the bound is the log's end.

## Upgrade

The catalog knows nothing of streams that were removed before version 4, so `LegacyBindings` reads the old keys and imports a start at a stream's first record. It never writes them. A source waits for version 4: below it, a removal leaves no trace,
and keeping the old mechanism for that time would have kept all its code. So no source of this release writes anything while going back is still possible. A sink runs at any version, and registers from 4 on.

With real processes of 0.2.0 (a node, a source on 3 partitions and a sink; a plain stream, a recreated one, and one recreated while the source was down), every count was exact after the upgrade, after a reset to offset 0, and after
a restore of 0.2.0's backup onto another partition count: 360 outputs, once each, and no dead letter. With SIGKILL instead of SIGTERM, the 20 records of the last stream's backlog were dead letters.

## Costs

- After a crash, a namesake's first records in a partition are dead letters if they are within a minute's traffic of the crash and already in the topic. Release 0.2.0 had a window of 50 ms, and bound idle streams every 5 s. This also hits a stream that was recreated long before, if that partition has had no record for it.
- A partition that has read nothing in the last minute delivers nothing during a rebalance, where 0.2.0 went on for `session.timeout.ms`. `SourceShutdownTest` relied on that, and now sends records first. A minimum lead would
  avoid it, but would keep the window above open for as long as a quiet partition takes to pass it.
- A restored namesake that had no start for a partition gets dead letters where 0.2.0 applied the records.
- A source no longer writes its limit 20 times a second, nor lists all streams every 5 s. It commits early, at most every 20 ms, only when it reaches its bound.
- Both connectors need `DescribeConfigs` on their compacted topic, to refuse one with retention.
- Lines, with [the positions](kafka-positions-by-content.md): about 1,770 added and 1,160 deleted in the connectors, and 610 added in the catalog, the protocol and backups. The 695 lines of `BindingHistory`, `StreamBindings`, `DeliveryLimit` and `DeliveryProgress` are gone.

## Wrong guesses

- The new lookup first returned only a stream's id. The client learns a restored stream's hash function from `DescribeStream`, so a running source sent keys to the wrong partitions, and was refused. It now returns the definition.
- The bound first counted sends that a removed stream had refused, so the waiting records of a `--stream` became dead letters after a crash.

## Tests

`StreamStartsTest` drives the real `PartitionProgress`, `DeliveryBound` and `RecordFilter` through 3,000 seeded histories in which any earlier owner may go on at any time. No record reaches two streams or is dropped. In 1,000 more with clean stops,
there is no dead letter. It fails at seed 0 if a member ignores the bound, and at seed 0 if it binds at its own progress, as 0.2.0 did. `ConnectorCommandsTest` covers the catalog's rules. The connectors are not in the simulator.

## The sink's partitions, and the routing

A sink stores the topic's partition count with its cursor, and chooses partitions as Kafka's default partitioner would for that count. One of 0.2.0 takes the count of its stored end offsets. A source stores its routing option in the checkpoint.

`--accept-data-loss=start:N` lost that count with the cursors, so keys moved if partitions had been added. The sink now reads its own records, and takes the highest count that moves none of their keys.
A header would cost bytes in every record, and 0.2.0's records lack it. A field of `SinkName` would be exact even for an empty topic, but needs a catalog write whenever the topic is recreated.
Inference needs no format, and can move only keys that have no record left. If keys have moved before, as under 0.2.0, no count fits, and the sink warns and uses all partitions.
`acceptedLossOfEveryCursorMovesNoKey` failed before the change.
