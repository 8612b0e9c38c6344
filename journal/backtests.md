# Backtests, and rebuilds from a time

## Problem

A version that lost all 71 alerts of a trial passed `rebuild --dry-run`, which compares only states. Once the history had rolled over, none of that trial's 168 vehicles could be rebuilt, since a rebuild started at an instance's creation.

## Decisions

The options were compared on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a past state come from? | The stored state, with each delta undone on a history thread (`Rewind`). It needs no inputs | Periodic snapshots, which every message would pay for |
| What of a change that has no delta? | A put, reset, delete or rebuild logs what it replaces. A whole state is passed, and the deltas from the whole state before it are applied | Logging the old state with each whole state, which doubles the largest checkpoints |
| Which keys? | Those with a checkpoint since the time, from a first pass over the history | The store's, which omit deleted and stateless instances, and include millions of idle ones |
| What if the history is too short? | The request fails, and names the start | Testing what there is. The keys that are missed cannot be named |
| Where does it run? | On each leader, in the tenant's turns, with the batches and the forward reader of a rebuild | In the client. The Java client and HTTP have no sandbox, and all inputs would cross the network |
| How does the file get there? | A leader asks for it, and its node keeps it under a random id until 5 s after its last use | As a hidden version or blob, which needs the catalog, and cleanup after a client's death |
| How does it survive a failover? | Findings leave in key order, so the token is a key and a count. Only a batch's first key streams; the others' findings count toward its memory | Findings in log order. A key that outgrows its batch would have reported some already |
| How is a consumed output found? | By counting outputs back from the partition's last sequence | Its stored body, which is gone seconds after it is read. A sequence in each checkpoint, which costs bytes |
| Where do `TextEncoder` and `atob` go? | Into the TypeScript template's bundle, 105 KB from two npm packages | Into the engine, which would change every script's image. A plain `.js` file therefore still lacks them |

Extracts had neither deletes nor erasures, since a replay stops at the creation before them. A rewind passes creations, so it would have shown an erased key's inputs. They now have both.

## Measurements

`bench/measure-backtest.sh 1000000 20000 20000 --set memory-mib=2560 --set core-count=3 --set log-mib=256`, with `HISTORY_MIB=1000`. Three nodes and the clients shared 8 cores of a VM whose disk other work used too.
The rule is a script of 20,000 fuel per message. Every finding and state equalled those of the script's model.

| Run | Deployed file, s | A file that loses its 65,000 alerts, s | `rebuild --since`, s | Worst window's p99 in `fleet` at 20,000/s, ms |
|---|---|---|---|---|
| 1 | 9.0 | 7.2 | 31.1 | 36; the load ended before the rebuild |
| 2 | 10.2 | 7.9 | 37.4 | 48 |
| 3 | 16.5 | 12.2 | 38.7 | **51**, in one window of six, over the limit of 50, as was 1 of 136 tenants; the load ended before the rebuild |

Run 1 was built one change earlier than the others. There was no run without a backtest, so its share of those latencies is unknown. A rebuild is slower because it runs on the interpreter, like a replay. The inputs were a minute old. A longer time, a busier partition or more batches cost more reading, which was not measured.

On four nodes under load, backtests ran back to back through three kills, the removal of a node and a wiped disk. The deployed file had no finding, and a silent one repeated none.

## Planted bugs

| Bug | Failing seeds of 30, `pawl verify simulate` | Failing tests |
|---|---|---|
| Timers are not undone | 25 | 8 |
| A delta late in its entry is not undone | 23: 19 by `BACKTEST_MATCHES`, 4 by `REBUILD_MATCHES` | None seen |
| Erasures are not events | Not run | 7 |
| Deltas after a whole state are not applied | Not run | 4 |
| A new leader forgets a key's reported findings | Not run | The test of new leaders never ends |
| A term's skipped sequences are miscounted | Not run | 1 |

## What went wrong

- The simulator's first backtest failed 1 of 150 seeds by its own fault. Its start time ignored a jump of all clocks that had not been corrected, and so preceded the deploy.
- `moment-timezone` with all its data loads alone, but beside three other libraries it exceeds the fuel of initialization.

## Known limits

- Reading history is not charged to the tenant, and only the leader's is read.
- A backtest runs all inputs with one configuration.
- `rebuild --all --since` with too early a time ends with `OUTCOME_UNKNOWN`, since another partition's history may have reached it.
