# history/05: `send` traps on a stream whose deploy has succeeded

- **Found by:** An independent, model-run test of a record of clients' requests under faults.
- **How it showed:** With one link cut, 29 to 40 of 60 messages were forwarded, and the others became dead letters.
- **Cause:** A new stream skipped the barrier, since requests wait for an unknown stream. A callback waits only 0.5 s, and a timer not at all.
- **Fix:** A new stream is enforced on every partition and node if its tenant has another stream.
- **Cost and limits:** Such a deploy takes a round of the barrier, and ends with `OUTCOME_UNKNOWN` while a partition is unavailable. `CatalogServiceTest` asserted its success there, and now asserts that.
- **Test:** `EnforcementTest.changesReachANodeThatHasNoLinkToTheLeader`.
