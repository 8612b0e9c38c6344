# known/08: a corrected jump of all clocks persists

- **Found by:** An independent, model-run test of documented limits.
- **How it showed:** After all clocks were a day ahead for 8 s, `Date.now()` stayed a day ahead, and a timer for an hour ahead fired within 12 s.
- **Cause:** Recorded time followed any jump that most nodes shared, and never decreases.
- **Fix:** Each node counts on its monotonic clock until a forward jump has lasted for 10 minutes. [The first design](../time-and-timers.md) rejected this because a resumed machine is the commonest jump, and is right. Linux counts a suspension in its uptime, so that case is followed at once.
- **Cost and limits:** A right jump reaches guests 10 minutes late. A wrong one that lasts longer, or with which most nodes start, is still followed. No fix is possible: clocks that were right and are set a day ahead give the same readings as clocks that were a day behind and are corrected, and the second must be followed. No node can tell a lasting jump from the real time, and undoing it would break the promise that time never decreases.
- **Test:** `JumpFilteringClockTest.correctedJumpLeavesNoTrace`.
- **Test of what remains:** `JumpFilteringClockTest.jumpThatIsCorrectedAfterElevenMinutesLeavesNoTrace`, expected to fail. It and `followsAJumpThatLasts` can both pass only with a second source of time.
