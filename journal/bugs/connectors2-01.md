# connectors2/01: the Kafka source skipped the records since a backup

- **Found by:** An independent, model-run test of the connectors.
- **How it showed:** After a restore into added partitions, 155 of 272 records applied, with no error.
- **Cause:** Only original partitions count restores in their history epochs. The source added a stream's fresh epochs to the others' from an open before the restore, so the sum was unchanged, and the next send moved the mark past the lost records.
- **Fix:** If the open of one stream has seen a later restore than that of all streams, the source repeats the latter before it sends. That also ends the mixed sums of streams in original partitions.
- **Cost:** After a restore, one more backoff of 100 ms and one open in every partition.
- **Test:** `SourceOpenerTest`. A test with a running source would depend on whether its periodic check comes first.
