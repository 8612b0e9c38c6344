# engine/06: a stopped rollout blocks the forwarded messages of other keys

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** 21 to 30 of 91 keys that never ran the trapping version lacked acknowledged messages.
- **Cause:** The limit on a rollout's dead letters refused single keys, also for forwarded messages. A queue is ordered, so one refused key blocked all behind it.
- **Fix:** Forwarded messages are not refused by key. They become dead letters, and have one more share of the allowance than clients, so that those in flight still arrive when clients are refused.
- **Cost and limits:** Those dead letters can fill the whole allowance, which then refuses the tenant's clients. No bounded design avoids that: the first stage cannot know where a message will be forwarded, so it either stops, or acknowledges inputs without limit that can be neither applied nor dropped.
- **Test:** `RolloutTest.forwardedMessagesOfOtherKeysPassThoseOfATrappingVersion`.

`RolloutTest.forwardedDeadLettersOfARolloutDoNotRefuseOtherKeys`, expected to fail, shows what remains.

**Tried and failed.** 6444c560 refused only the messages that trap or send. That caused [false alerts](engine6-02.md), and was reverted.
