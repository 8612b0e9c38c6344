# admin3/01: resuming from an event id skips outputs

- **Found by:** An independent, model-run test of the fixes of administration and input.
- **How it showed:** A stream that started while a partition was unavailable resumed with 112 of 199 events.
- **Cause:** The fix of [connectors/04](connectors-04.md) let every cursor stand for the committed one where a partition had not answered. A later commit then moved it. The test that forbade this had been replaced.
- **Fix:** `getCursor` again precedes the first output there, and its test is back. Only the Kafka sink, which stores each cursor before it commits, takes the other form.
- **Test:** `OutputConsumerTest.unavailablePartitionDelaysNoOutputAndTheCursorSkipsNoneOfItsOwn`.
