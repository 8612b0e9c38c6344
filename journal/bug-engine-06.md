# engine/06: a stopped rollout blocks the forwarded messages of other keys

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** 21 to 30 of 91 keys that never ran the trapping version lacked acknowledged messages.
- **Cause:** The limit on a rollout's dead letters refused single keys, also for forwarded messages. A queue is ordered, so one refused key blocked all behind it.
- **Fix:** Forwarded messages are not refused by key. They become dead letters, and have one more share of the allowance than clients, so that those in flight still arrive when clients are refused.
  A full allowance refuses only the clients' messages that trap or send, after running them. Other messages and timers go on until timers have filled a further share.
- **Cost and limits:** Dead letters can take four shares instead of three. Messages that send are refused whatever their destination: the first stage cannot know whether they will trap there.
- **Test:** `RolloutTest.forwardedMessagesOfOtherKeysPassThoseOfATrappingVersion`, `RolloutTest.forwardedDeadLettersOfARolloutDoNotRefuseOtherKeys`, `TenantIsolationTest.deadLettersAtTheirAllowanceRefuseOnlyMessagesThatTrapOrSend`.
