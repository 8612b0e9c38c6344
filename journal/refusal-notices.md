# Refusals that partitions do not see

## Problem

[A refusal holds timers](refusals-hold-timers.md) in the partition that refuses. An independent, model-run test raised false silence alerts with refusals that the keys' partitions never saw:
an idempotency key that its own partition refused at `source-count`, the HTTP port's 429 for a full pool, and a partly refused batch, whose repeats were only duplicates in the other partitions.
By reading, the same went for a source's open, the transport's pools, and a refusal during a handover, when the log takes no note.

## Options

| Who is told | Verdict |
|---|---|
| Each partition's leader, by the client, as `OpenMarks.isRetry` does | A call for each partition and refusal, through the pools that have just refused. It misses a leader that takes over next |
| Each partition's hosts, by the refusing node | Three calls per partition and round: 3,000 with 1,000 partitions |
| Each node, by the refusing node | Chosen. One call per node and round. Each loop keeps the hold for all its partitions, so a successor has it too |
| All partitions, after every refusal of a message | One partition at its share of a quota would delay the whole stream's alerts, although the others' keys are served |

`RefusalNotifier` queues a scope (a stream, a tenant, or all) at most once a second, and calls each node at most ten times a second. A notice holds for 11 s, so the refusals of the following second need none.
The scope comes from the authenticated token and its role, so a caller holds only what it could send to, which `reopenSourceGroup` already allowed.

A client reports a claim or open that fails or takes over 1 s with `ReportRefusal`. The partition could report its own refusal, but only the client knows of one that does not answer, or whose refusals it retries.
The failure is returned after the report, or a command that exits at once would lose it.

A notice for one stream is logged where that stream has timers. One for a tenant is logged only once a timer is due: otherwise one refused request a second would cost a record for each of the tenant's streams in each partition.

No cluster version is needed. A node of 0.2.0 answers either request with `INVALID_ARGUMENT`, which is ignored.

## What remains

- A paused cluster-wide connection, which includes the HTTP port's own, holds nothing: one tenant's messages can pause it.
- A forwarded message at an instance quota (`forwarded-silence`). One timer can both alert and free the quota. Holding only the refused key's timers does not help either:
  at `instance-count` that key has no instance, and the false alerts are those of the keys behind it in the outbox. A hold of bounded length would only move the alert.

## Tests

`RefusalHoldTest` runs each kind of refusal on three processes, beside another tenant whose timers must fire. With `RefusalNotifier.reportRefusal` emptied, its six cases of holds fail.
`TimeTest` has the scopes, the restart and the handover, `ClientConnectionTest` the transport's pools, and `RefusalNotifierTest` the rates. The simulator has no HTTP port and no pools, so it sends notices only in handovers.
Seeds 1 to 200 pass, and `engine/02`, `engine/10`, `history/01` and `known/08` hold. Beside two nodes of 0.2.0, a new node refused 30 claims, and all three kept serving and logged no error.

## Cost

A refusal of these kinds delays the alerts of its stream in every partition by about 11 s, and those of all streams that the token reaches if the stream is unknown. A refused claim or open costs the client one more call.
