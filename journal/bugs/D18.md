# D18: long callbacks of many tenants stop all callbacks of a loop

- **Found by:** A model-run reading of the documents, and then reproduced on real processes.
- **How it showed:** Beside 100 tenants with endless scripts on one loop, each message of another tenant took 20 s, and it applied 3 in 40 s. Beside 40, its first took 7.7 s.
- **Cause:** No callback started while all suspension slots were taken. Tenants with a long callback in the last 10 s share half of the slots, but those that had waited for 10 s no longer counted as such, and took the others.
- **Tried and failed:** Commit df7c800e gave each loop one more execution than slots. A callback that then needed a slot was discarded, and ran again later. Short callbacks took 0.01 s, but an independent, model-run test found wrong results, so it was undone:
  - engine9/01: a discarded callback drew a new seed. A long path behind `Math.random() < 0.5` was committed in 25 to 30% of the callbacks.
  - engine9/03: a tenant with a `fuel-per-second` under 12,500 was discarded for ever.
  - engine9/05: from 10 loops on, the budgets exceeded the documented memory.
  - engine9/04: four modules of 26,000 fuel each still waited.
- **What another attempt needs:** The rerun must keep its seed and time, and its tenant its turn for a slot. A callback that needs a slot waits in any design, since memory cannot hold all of them suspended.
- **Test:** `SuspensionTest.shortCallbackRunsWhileAllSuspensionSlotsAreTaken`, expected to fail.
