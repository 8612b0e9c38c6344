# sandbox/07: a long message is never acknowledged

- **Found by:** An independent, model-run test of the sandbox and its limits.
- **How it showed:** A message whose callbacks took over 5 s left no dead letter, and blocked the later ones.
- **Cause:** The suspended message stayed first in its queue, which expired it by age. Each retry started again.
- **Fix:** A queue does not expire the task whose callbacks are running, of any kind. Those behind it still expire. The test that asserted the timeout now asserts this.
- **Test:** `SuspensionTest.runningMessageOutlivesTheTimeoutOfThoseBehindIt`.
