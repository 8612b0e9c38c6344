# Inputs that 0.2.0 omitted are gaps

## Problem

A stored entry without its inputs was final. A replaced disk gets such entries from its leader's log whenever the leader cannot flush first, and then counted as complete while only one other disk had the inputs
([the three cases](complete-replicas.md#left-open-at-first-omitted-inputs)). Every upgraded replica also kept its own such entries for `history-hours`.

## Design

- After its other gaps, `HistoryCopy` reads its history from the newest entry that may lack inputs (`InputSearch`, 16 MiB at a time). Each such entry is a gap, with the ordinary request, round and chunk file. So no message or file format changed, and 0.2.0 serves as a source.
- A read prefers a file that has the inputs. If the entry is itself in a copied file with the same key, that file is rewritten under its name.
- The stored completion is saved only after the search, and cleared before such an entry is appended. So a replica searches once, and again only if it restarts during a copy.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| When to search | Always. Under a leader of 0.2.0 the deferred follower would copy a file for each batch, and never be complete | At each start without a stored completion, and for entries that replace lost data. For the others, from cluster version 4 |
| Where to store the progress | An index in the WAL's checkpoint. 0.2.0 reads whatever is appended there as groups that have lost commits | The existing flag. A restart repeats the reading, but not the copying |
| Readiness | Failing during any search. All nodes reach version 4 together, and would leave a load balancer together | Only for entries that replace lost data. That is kept in memory, so after a restart only `cluster status` waits |
| Order | Newest first across both kinds of gap, which needs no such flag. A replica that 0.2.0 had moved has an old gap, and would be unready for the whole search | Other gaps first |
| Inputs that no member has | Waiting for ever | They are skipped once every member has answered |

## A wrong first version

It put off every search until cluster version 4, except for entries that replaced lost data, which only memory knew. I took a restart during that search for a matter of seconds.
An independent tester restarted such a node below version 4, while the only holder of the inputs was down. The status then passed, and replacing the holder's disk lost 1,667 inputs.
No file that 0.2.0 reads has room for the fact, so every start now searches what the log had. The price is that `cluster status --wait` waits for each node's search during the upgrade.
The search at version 4 then covers only the entries since that start. `restartBelowClusterVersion4DoesNotEndTheWaitForInputs` and the tester's script failed before.

## Cost

A copied entry is stored beside the one without inputs. With the sizes of [`zipf`](inputs-as-history.md), 184 bytes whole and 84 without inputs, a node's old history grows from 151 to 212 bytes per message, where three whole copies take 184.
That is computed, and not measured. A history that is at `history-mib` loses its oldest part for it.

`EntryFetcher` and the merging in `HistoryRound` stay, for the time before version 4 and during the search.
Two new disks that copy entries whose inputs no member has take turns, one election timeout for every two chunks. They did so before.

## Tests

The three expected failures pass unchanged. The fourth, `moveDoesNotWaitForTwoDeadSourcesWithoutALimit`, demanded that a copy gives up inputs that two silent sources have, which core8/01 forbids.
It is replaced by `moveAfterTheUpgradeDoesNotWaitForTwoDeadSources`, with the same faults and time, which also checks every entry. Below version 4 the copy still waits.

`everyReplicaGetsEveryInputAfterTheUpgrade` runs restarts, outages, handovers and replaced disks across an upgrade. With the search limited to lost data, it fails for 10 of its 12 seeds.
The whole-cluster simulator runs no 0.2.0, and so has no such entries.

On real processes, three nodes of 0.2.0 took 16,000 messages. One was upgraded, lost its disk and went back; then all were upgraded, with 6,000 more messages in between. The table has the inputs that a search of each node's files found, of 22,000.

| Build | Node 1 | Node 2 | Node 3 |
|---|---|---|---|
| 668d491c | 20,000 | 19,016 | 18,319 |
| This change | 22,000 | 22,000 | 22,000 |

All three disks were then replaced in turn, and a rebuild of the 63 instances changed none.
