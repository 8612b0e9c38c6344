# features/17 and features/18: a replay by output id cannot apply a whole state

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** `replay --output-id` of a callback that had overwritten a state of 1 KiB or more ended the leader, and the client's retry ended the next (17). If the size stayed, the reply had the XOR of two states as a state (18).
- **Cause:** A checkpoint has three encodings. `Delta.redo` knew two, and left the test for `FullState` to its callers. `OutputReplay` had none.
- **Fix:** `Delta.redo` decodes all three, and `Delta.undo` throws for a `FullState` instead of returning garbage. That an exception in a read ended the node is a second bug: see `journal/read-failures.md`.
- **Cost:** One more test of two varints for each delta of 1 KiB or more that a replay applies. Followers do not use `redo`.
- **Test:** `OutputReplayTest.showsTheStatesAroundCallbacksThatOverwriteTheWholeState`.
