# operator5/04: erasure leaves delivered forwarded messages in their senders' files

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** Over 10 minutes after an erasure with `history-hours=0`, run files still had messages that had been flushed in an outbox, and then delivered to the key.
- **Cause:** An erasure purges only the partitions that hold something of the key now. Deleted rows stay until a merge, which an idle partition never runs.
- **Fix:** The delivery of a stored message requests a purge of the partition's runs, which does not shorten history.
- **Cost and limits:** A partition that forwards messages may rewrite its rows every half of `history-hours`, and at most once a minute. Rows that b222fc28 deleted stay until the next purge or merge.
- **Test:** `ErasureTest.deliveryOfAStoredMessageRequestsAPurgeThatKeepsHistory`.
