# core8/07: timers fire for keys whose messages a rollout refuses

- **Found by:** An independent, model-run reading of the core, confirmed on a real node.
- **How it showed:** A rollout's dead letters took half of the allowance. All reports of a key on that version were refused, and its silence timer raised a false alert.
- **Cause:** `checkRollouts` refuses single keys, but timers pause only for a whole stream. Pausing the stream would stop the timers of all other keys, for as long as a rollback leaves keys on that version.
- **Tried and failed:** `WakeupCursor` passed over the refused keys, as it does for a repeating sender. That prevented the alert, but a module's task then never ends while one key is refused. Other keys' timers waited for its poll of 250 ms, and lost their hold after outages once the task had used its 20 s. That is worse, because it affects keys that never ran the version. A fix needs a schedule that can set single wake-ups aside, and a hold when the refusal ends.
- **Test:** `RolloutTest.timerOfARefusedKeyWaitsForItsMessages` is expected to fail. The attempt failed `RolloutTest.timersOfOtherKeysAreOnTimeWhileAKeyIsRefused` and `RolloutTest.timersOfOtherKeysAreHeldAfterEachOutageWhileAKeyIsRefused`.
