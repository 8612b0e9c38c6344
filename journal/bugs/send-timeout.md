# send-timeout: `pawl send --timeout 10m` failed without naming the option

- **Found by:** A model-run check of the command line.
- **How it showed:** The command exited with 1, and its error named `deliveryTimeout`.
- **Cause:** Only the producer's options checked the upper bound.
- **Fix:** The command checks it before it connects, and exits with 2. Two help texts were corrected too: `bench --rate` names the default of the `script` workload, and `cluster status --wait` the copies of history.
- **Cost:** None.
- **Test:** `UsageTest.usageErrorExitsWithStatus2`.
