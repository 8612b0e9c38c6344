# The simulator's final replays overloaded their leader

- **Found by:** `pawl verify simulate --seed 3001193`, which violated `PROGRESS`.
- **Cause:** The harness was wrong. It repeated a request after 0.3 to 3 s, also after all faults had ended. This replay takes 1.05 s, so abandoned attempts queued without end. The client library repeats an unanswered request only if its connection closes, or another replica leads (`Router.onOverdueRequest`).
- **Fix:** The attempts and calls of `ReplayCoverage` wait for its whole limit, which stays at 60 s. Replays during faults keep the short timeouts.
- **Test:** That seed.
