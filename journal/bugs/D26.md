# D26: damage to the last commits before a crash looks like a torn tail

- **Found by:** A model-run reading of the manual.
- **How it showed:** On a simulated disk, a process was killed just after a sync, and a bit of that frame was flipped. The next start dropped the entry and reported nothing.
- **Cause:** Only a later frame proves that a frame was synced, and an idle writer adds one after 100 ms.
- **State:** No fix is possible for damage in general. A device that loses a synced sector leaves the same bytes as a power loss before that sync. The first needs an operator, and the second must recover by itself. A second sync before each acknowledgement would only move the problem to the sector of that proof. Replicas treat every restart as a possibly old disk, so only a single node loses acknowledged data.
- **Test:** `LostFileTest.damageToACommitJustBeforeACrashIsReported`, expected to fail.
