# A full quota stops the stream that filled it

**Problem.** `backlog-bytes` and `state-bytes` belong to the tenant. So one unread subscription or one trapping module refused all of its streams ([D19](bugs/D19.md)), a rollout's forwarded dead letters refused the keys outside
the rollout ([engine/06](bugs/engine-06.md)), and the sequences of deleted keys refused every message ([J26](bugs/J26.md)). Each had an expected failure.

**Options for streams.**

| Option | Verdict |
|---|---|
| A stream holds no more than it leaves free, as tenants do in pools | Halves the quota of every tenant that has one stream. With a doubled quota instead, the bound with loans would be four times the quota |
| Past the tenant's limit, a stream that holds under a quarter of a share goes on, up to a reserve | Chosen. A lone stream has exactly its old limit, and the bound rises by one share for outputs and none for dead letters, which timers could already raise by two |

**What failed.** The first version looked only at the stream's own bytes. The first stage of a pipeline holds nothing, so it went on acknowledging messages that the trapping second stage could no longer take:
`RolloutTest.forwardedMessagesOfOtherKeysPassThoseOfATrappingVersion` had 63 of 86 delivered. A stream's amount now includes the streams that it forwards to, transitively (`ForwardGraph`). Routes are chosen by guests, so each loop learns
them from the sends that it sees, and a new leader can admit one message before it knows. A pipeline of over 16 streams counts as large, which bounds the search. The same rule keeps clients from filling the outboxes of a cycle.

For engine/06, the dead letters of a rollout's version do not count against the keys that do not run it.

**Sequences.** A separate quota would be a new field in the catalog, the API and backups, and nobody would know what to set it to. They get an allowance of the size of `state-bytes`, as dead letters do with `backlog-bytes`, and it refuses only a key's first
sequence. The partition already counted them under an owner of their own, so the split is derived at load, with no change of format. They borrow nothing, since a hash spreads them evenly; the minimum of 64 KiB per partition covers
the skew of small quotas. `tenant usage` still shows them within the state's bytes.

**Tests.** The four expected failures pass. `QuotaDeadlockTest.smallStreamsTogetherStayWithinTheReserve` checks the bound. `SequencesTest.rowsCountAsStateAndLeaveWithTheirStream` asserted the old refusal, and now asserts the exact row at which the
allowance refuses, also after a restart.
