# D18: long callbacks of many tenants stop all callbacks of a loop

- **Found by:** A model-run reading of the documents, and then reproduced on real processes.
- **How it showed:** Beside 100 tenants with endless scripts on one loop, each message of another tenant took 20 s, and it applied 3 in 40 s. Beside 40, its first took 7.7 s.
- **Cause:** No callback started while all suspension slots were taken. Tenants with a long callback in the last 10 s share half of the slots, but those that had waited for 10 s no longer counted as such, and took the others.
- **Fix:** A loop has one more execution than slots, so a callback can always start. One that needs a slot and finds none is discarded without effect, as after a deploy, and runs again when one is free.
- **Cost and limits:** A loop's budget has 24 MiB more for executions. To keep the sizing rule, its limit on the waiting work of all tenants is 1/16 of its instance memory instead of 1/8, where that exceeds 16 MiB. A discarded slice costs its tenant up to 125,000 fuel every 10 s, and its log lines appear twice.
- **What remains:** A callback that needs a slot still waits for one long callback of every other tenant. Memory cannot hold all of them suspended, and their lengths are unknown until they end. Discarding a running one instead would let a stream of newcomers starve it.
- **Test:** `SuspensionTest.shortCallbackRunsWhileAllSuspensionSlotsAreTaken`, `SuspensionTest.longCallbackThatFindsNoSlotRunsAgainAndAppliesOnce`. `SuspensionTest.callbackOfTwoSlicesRunsWhileAllSuspensionSlotsAreTaken`, expected to fail, shows what remains.
