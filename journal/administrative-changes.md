# Administrative changes with true answers

## Problem

Racing administrative commands against network faults broke release 0.1.0 in three ways.

- Only deploys had an id. A delayed `stream remove` deleted the stream that had been deployed again since, and the client guessed that `NOT_FOUND` after a lost
  answer meant success. The rate limit ran before the deduplication, so the retry of an applied `--reset-state` got `QUOTA_EXCEEDED`.
- A removal waited 2 s for the partitions, and then reported success in any case. A node with no link to the catalog's leader never heard of it.
- A restarted node believed each version of the catalog that it replayed.

## The change id

| Option | Result |
|---|---|
| A random id and a timestamp from the client | No extra round trip, but refusing old requests then depends on the client's clock |
| A session with sequence numbers, as in Raft's dissertation | Exact, but a command-line process makes one change, so it would log a session for each, and sessions expire by time |
| **An id from the leader: a nonce and the group's position** | One more round trip, and no write. "Older than what is remembered" is a comparison of two positions |

The first plan also had the client look up the id of each object and send it. Ids only rise, so the change id carries the catalog's highest ids instead, and any
object above them is a namesake. That covers every name in a request with the same round trip, and a new operation gets it by implementing one interface.
A deploy is the exception: two first deploys of one module may race, and both must succeed. So it gets `CHANGE_EXPIRED`, and a client that is still waiting begins
again, which an abandoned request cannot do.

The id travels in the frame, and not in each request's record. So no command and no caller mentions it.

**Refusals are remembered too.** Otherwise a retry is refused for a quota, the quota is raised, and the delayed first attempt applies after the caller was told
"no effect". A refusal that is not remembered, such as the rate limit's, lacks the `isFinal` flag, and after an unanswered attempt the client turns it into
`OUTCOME_UNKNOWN`. A tenant's refused revocation is not remembered, because it is free and could fill the log.

**A token's secret** is generated by the client. The catalog stores only its hash, so it could not give a secret of its own to a retry. The client sends the
secret and not the hash, so that nobody can choose another token's id.

**Partitions** keep their own results. Reusing source marks would have needed no new record, but `dead-letter resubmit --all` would then use up the tenant's quota of
sources. The first version logged only the error code. The simulator failed 11 of 81 seeds on it, because its workload tells two refusals apart by their message, and a user needs the
message too: it names the dead letter that replaced a resubmitted one.

## In force

| What success waits for | Result |
|---|---|
| Every node | No change succeeds while one node is down |
| A lease on each node's copy | Intake would stop with the catalog, and safety would depend on clocks |
| **Every partition's log, and every node that answers** | A node that answers nobody leads nothing, and cannot lead later without the revision in the log |

So a revocation now raises the revision, and a leader that is behind its log refuses messages instead of queueing them: the missing revision may revoke their
token. What remains is that an isolated node shows its own metrics to a revoked token.

A round over 240 partitions takes about 15 ms, which 3,000 tenants in sequence would pay each. A new tenant, token or stream contradicts no old copy, so it waits for
none. A new stream does wait for earlier removals, or a stale node would resolve its name to the removed stream. The catalog stores which version is pending, so
a new leader neither forgets it nor assumes the worst.

For a cut link, passing all of the catalog's replication through a third node looked like the smallest change, and was not built. It fails when the catalog has no leader, and it hides the
cut from the controller, which should move that node's replicas. Giving up leaderships leaves the node's tokens stale. So the node fetches the catalog from a peer,
whole but for the binaries that it has. A log of deltas would send less, but needs the whole transfer as its fallback anyway.

Two mistakes: the first fetcher accepted a copy from a peer that had itself not caught up, and it could make a copy current before the node's own replica was
open, which the simulator found at seed 33. Waiting for the round also closed the connection of a token that revoked itself before its answer, so a revoked
connection now answers its pending changes first.

## Entry sizes

Replacing every `default` subscription rewrote each stream's row. Splitting that into entries would have made it visible in parts. It is now one row with the
highest replaced id, which lookups apply. Deletions carry only keys, holds are split, and anything else over 16 MiB is refused.

## Cost

Three local nodes with 240 partitions, on a 32-core VM at a load average of 40 from other work, one run each. Each tenant is a `tenant create`, a deploy of its own
binary and a `token create`.

| | 0.1.0 | Now |
|---|---|---|
| 3,000 tenants, 256 at a time; again when warm | 1.7 s; 0.8 s | 2.4 s; 1.1 s |
| Removing them | 0.9 s; 0.6 s | 1.1 s; 0.7 s |
| 500 tenants, one at a time | 3.9 s | 6.9 s |
