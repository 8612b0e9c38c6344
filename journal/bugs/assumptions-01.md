# assumptions/01: a source with 1,000 Kafka partitions exited at a commit

- **Found by:** An independent, model-run test of assumptions about Kafka.
- **How it showed:** "Unexpected error in commit", again after each restart.
- **Cause:** Kafka writes a commit as one batch, and 32 samples of each partition exceeded `message.max.bytes`.
- **Fix:** Commits have parts of 256 KiB. If one fails, no delivery bound rises, as after any failed commit.
- **Cost:** One more round trip for about 250 partitions.
- **Test:** `CheckpointStoreTest`.
