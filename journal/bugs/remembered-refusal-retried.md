# remembered-refusal-retried: a client repeats a remembered refusal until its timeout

- **Found by:** `pawl verify simulate --backup`, seeds 19 and 27, when that mode began to add partitions.
- **How it showed:** `AddPartitions` had no answer for 60 s on a healthy cluster.
- **Cause:** A new leader of the catalog refused it with `UNAVAILABLE`, since it had not heard from every node yet, and remembered that result. The client took the code for retriable, and repeated the same change id.
- **Fix:** A remembered failure ends the call at once. Retrying with a new id would add an audit entry for each attempt.
- **Cost:** None; the call failed with the same code at its timeout.
- **Test:** `SimulationTest.keepsEveryInvariantAcrossARestore`.
