# leads5/01: a deleted subscription's cursor skipped outputs

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** A consumer stored `getCursorFromCommitted`, as the Kafka sink does, while some partitions were unavailable. After the subscription was deleted and created again, it resumed with 0 of their 59 outputs, and no error.
- **Cause:** Such a position stands for the subscription's committed cursor, which was found by name. Explicit positions already got `CURSOR_EXPIRED`.
- **Fix:** A consumer whose cursor has such a position requires the subscription id in the cursor.
- **Cost and limits:** It fails with `NOT_FOUND` even if another subscription has retained the outputs. A sink then needs a new `--name`. Cursors of earlier releases have no id.
- **Test:** `OutputConsumerTest.refusesACursorThatStandsForTheCommitsOfADeletedSubscription`.
