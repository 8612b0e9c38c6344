# simulator/01: a follower without a quorum of clocks keeps erased data

- **Found by:** The simulator.
- **How it showed:** Six of the 30 pipeline seeds violated `ERASURE_IS_EXACT`.
- **Cause:** The fix of core2/03 expires data only while a quorum confirms the node's clock, but a follower may hear only from its leader.
- **Fix:** A leader's clock confirms it too.
- **Test:** `SimulationTest`.
