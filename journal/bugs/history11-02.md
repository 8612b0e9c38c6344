# history11/02: repeated disk replacements beside a down node starve timers

- **Found by:** An independent, model-run test of the fix of [core10/02](core10-02.md), of which it is probably a regression.
- **How it showed:** With one node down, another restarted with an empty disk 7 times, about 16 s apart. No timer fired for 114 and 117 s, against 56 to 74 s before that fix, and 58 s with intact disks.
- **Cause:** By reading, the leader discards its state machine before it sends the snapshot, and with it the period that bounds `TimerHold`. The fix of core10/04 is not ruled out.
- **State:** No fix was tried, for lack of time. The fix of core10/02 stays, since that bug lost acknowledged inputs.
- **Test:** None.
