# A source reads the headers of record batches

**Problem (kafka-uncounted-range).** A second read checks a range without a count by its offsets. A consumer shows a transaction marker, an aborted record and a compacted record alike, as an offset without a record.
So each restore stopped a source whose transactional topic 0.2.0 had read, or whose range retention had cut. That is a false report, not a loss.

| Option | Result |
|---|---|
| Trust gaps unless the topic is compacted now | As 0.2.0 did. It hides compaction under an earlier policy (kafka6/01) |
| Count the retained records at the upgrade | Hides the same, and reads the whole topic |
| Find each batch's end with `max.partition.fetch.bytes=1` | Two fetches for each transaction. The empty batch that Kafka keeps for a producer's last record looks like a marker, which would hide that record's loss |
| **Send the fetch request directly** (`BatchFetcher`) | Chosen. The header has the control flag and the record count, and one request covers 4 MiB |

A gap is harmless if each of its offsets is a marker or lies in a batch that has all its records, which must then be aborted. Markers are cached. Complete batches are not, since compaction could remove a record between that fetch and the consumer's.

The same fetch now tells whether a sampled offset holds a marker. That deleted the position probe and the read of `cleanup.policy` there, and with them the false stop at an empty batch.

**Cost.** `BatchFetcher` uses `NetworkClient` and `FetchRequest`, which are no public API of kafka-clients, so an upgrade of that library can break the build there. It takes TLS and SASL from the same properties, which `SecuredKafkaTest` checks.
A second read of such a range fetches its bytes twice, and again for each aborted transaction.

**Tests.** `SourcePositionsTest` has the mixes `UPGRADED`, which allows no error, and `UPGRADED_AND_COMPACTED`. With every gap trusted, it fails at seed 0 of the latter, and at `RESTORED` 150. `SourceRecoveryTest` has committed and aborted transactions, and an empty batch, on a real broker.
