# clients12/02: a blocked send overtook the rejected messages of its key

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** After an outage of slightly over `--timeout`, a key had lines 1 and 19, and line 2 was rejected.
- **Cause:** The failure freed the buffer space for which the next send waited, and that send then restarted the source.
- **Fix:** A send, or an addition to a `SendBuffer`, notes how many failures had reached their callbacks when it began, and is rejected if its partition has a later one. Counting finished callbacks instead would reject the retry of a caller that waits for a future. A caller's own check still precedes its send, so `pawl send` makes its source stop at the first failure.
- **Cost:** One volatile read per send.
- **Test:** `EphemeralSourceTest`.
