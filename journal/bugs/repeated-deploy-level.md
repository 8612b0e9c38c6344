# A repeated deploy added a version after the upgrade to cluster version 6

- **Found by** the simulator, as `P3_ATOMIC_REPLACEMENT` in 7 of its 80 default seeds, before the release.
- **Cause.** Every deploy got the new execution level, which is part of a version's identity. So the same WebAssembly binary counted as new, although that level only changes the script engine.
- **Fix.** Only scripts get the fourth level. For them a new version is intended, since it is how they get the engine's fixes.
- **Tests.** `CommandsTest`, and the simulator's upgrades, which now start from cluster version 4 or 5.
