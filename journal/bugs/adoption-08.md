# adoption/08: a replay hides retained history

- **Found by:** An independent, model-run test that followed the guides as a new user.
- **How it showed:** A key whose timer had cleared its state got `NOT_FOUND`, and a rebuilt one got 0 steps. The guide then concludes that the message never applied.
- **Cause:** A replay needed an instance, and stopped at the start of its current lifetime.
- **Fix:** It reads on to an erasure, a restore or the end of the history, and takes the recorded state at each start. If the history begins inside an older lifetime, that is undone from the state which the next start replaced. A note in the reply was the other option, and would have left those keys undebuggable.
- **Cost:** A replay reads the tenant's whole history in the partition, as one of an old instance always did, also for a misspelled key. Behind 62 MB of a partition's WAL, on a loaded machine, a new or unknown key takes 0.6 to 1 s; 0.3.0 took 10 to 50 ms, and 0.6 s for an old key. Other tenants' entries in the WAL count too. `step_count` includes earlier lifetimes, so three tests that asserted the old count have the new one.
- **Test:** `ReplayLifetimesTest`, which compares the steps with a model.
