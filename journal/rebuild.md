# Rebuilding instances

## Problem

After a bug had damaged states, a tenant could only reset and resend, at 4.6 s per key, and the resent messages reached every module. A replay had the inputs, but it scans the partition's history once per key, and keeps only the newest 32 MiB.

## Decisions

The options were compared on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does it run? | On the leader, in the tenant's turns | In the client, with a conditional put. A busy key would never pass the condition |
| How is history read? | Twice for a batch of keys: backward to find each start, and then forward in chunks of 1 MiB | Once backward, which holds all inputs until the first can run. An index by key, which every message would pay for |
| How does a copy catch up? | It sees each entry as the leader proposes it, so the last input and the swap are one step | Holding the stream during a last read. A node's two history threads may be busy with other partitions |
| What is logged? | A put with a flag. A replay starts there, and the next rebuild looks past it | A plain put, after which a wrong fix could never be repaired |
| What survives a failover? | Only the client's token, with the last finished key and the version | A replicated job. A repeat gives the same state, so it would add records and nothing else |
| What if the new version traps? | That instance is refused | Skipping the input, which would silently drop an acknowledged message |

A stream that rebuilds nothing pays one check of an empty map for each entry and turn.

## Measurements

`bench/measure-repair.sh` at commit b817df18, twice on one 32-core VM, beside `fleet` at 400,000 messages/s. The inputs were seconds old. A rebuild reads its partitions' whole history back to the oldest start, so older instances take longer, which was not measured.

| Run | 100,000 rebuilt, s | 1 million imported, s | Worst window's p99 in `fleet`, ms | Its longest stall, ms |
|---|---|---|---|---|
| 1 | 9.7 | 4.1 | 38 | 74 |
| 2 | 10.1 | 4.6 | 38 | 74 |

## What went wrong

The first version ran a recorded timer whenever the copy had that id, so that none could fire again. A model-run review showed that the fix of a timeout of 6 s, meant as 6 h, then reproduced the damage. The rebuild now also follows the
instance's recorded timers. One that both have fires where the history says, which keeps the rule that messages go first after an outage. Any other fires at its own deadline.

## Planted bugs

Each row is one changed line, and `pawl verify simulate --seed 1 --seeds 30`. The first five use `--pipeline`.

| Bug | Failing seeds of 30 |
|---|---|
| Entries proposed during the rebuild are ignored | 11 |
| The leader's open entry is ignored | 0. `RebuildTest` catches it |
| Local entries between two fetched ones are dropped | 1 |
| A rebuild starts at the previous rebuild | 6 |
| Dead letters run | 14 |
| Recorded random values are ignored | 30 |
| Recorded timers are not followed | 25 |

On three real nodes, 50,000 instances were rebuilt three times under 10,000 messages/s, with another node killed each time. None was refused, and every state was right.

## Known limits

- Only the leader's history is searched. If its replica is new or has installed a snapshot, the rebuild is refused even where a follower has every input.
- Reading history is not charged to the tenant, as for a replay.
