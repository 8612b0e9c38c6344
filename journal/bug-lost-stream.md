# lost-stream: a stream that is created again after an accepted loss lacks the lost one's Kafka records

- **Found by:** A model-run review of the [rule for stream starts](kafka-stream-starts.md).
- **How it shows:** `proceed-without` loses a stream's creation, and the stream is created again. A Kafka source reads again, but neither applies the lost stream's records nor makes them dead letters.
- **Cause:** The source sees a new stream id and a new history id. It sees the same if the stream was removed and created on purpose before a loss of other data, and must then apply none of those records.
- **State:** Open, and no fix was tried. A source with another `--name` applies them.
- **Test:** `LostStreamTest.recordsOfALostStreamAreAppliedAgainOrReported`, which is expected to fail.
