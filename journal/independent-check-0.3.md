# An independent check of release 0.3.0

A language model that wrote none of the product's code did this check. No person has reviewed it. Its harness and checker are not part of the project, and share no code with the simulator, `pawl verify faults` or `bin/audit`.

It found no lost data and no wrong state or output. It found three wrong or misleading errors and statuses, which are fixed. One target is missed.

## Method

Nodes ran as processes from an unpacked `bin/package` archive, on 8 CPUs of a shared 32-core Xeon VM. Those CPUs were mostly saturated, also by other work.

A C module and a script fold each input, its time and a random value into a hash, and emit all of them. So the outputs give each instance's order, and a read names the callback before it.
Six streams have 1 to 17 slices; two are created after partitions were added. All but the one that receives forwarded messages have four senders: an ephemeral source with a 3 s timeout, sequences with repeats, a named source that restarts, and HTTP with idempotency keys.
Each has a Java consumer and an event stream, which both restart from their cursors. Other clients read, reset, delete, evict, replay and rebuild instances, and change configurations. Every request and answer is recorded, and checked afterwards.

Every run has these twelve faults, in random order, and then random overlapping pairs while time remains:

- A crash; a pause of 20 s; a node that is cut off from its peers but not from clients; a reboot of all nodes.
- An empty disk; an old disk with its restart marker, and one without.
- No majority for 4 s, by pauses, by kills and by cuts.
- `cluster add-partitions` during a crash, and during a pause.

A reboot is a kill that also deletes the restart marker. Cuts drop packets.

## Promises and checks

| Promise | Check |
|---|---|
| P1, with each kind of source | An acknowledged message has one output or dead letter in each module, a rejected one none, and an unknown one the same count in all. State vanishes only by a reset or delete |
| P2 | Each hash follows from the last one, and the final state is the last output's. Replays match, and rebuilds change nothing |
| P3 | Generations and configurations never go back. A confirmed reset takes effect between its request and its answer |
| P4 | No id repeats, both readers get the same outputs and ids, and the order fits each source's and real time |
| P5 | Nothing that was sent without a majority is acknowledged or output before one returns |
| P6 | Each forwarded message applies once, in order between two instances |
| Linearizable reads | A read is no older than any earlier acknowledgement, output or read, and shows no later send |
| Timers and time | A timer fires once, and not early. Time never decreases, and is within 5 s of the real time |
| Usage; progress | `applied_message_count` is exact. Every message that is retried is acknowledged, and no node exits |
| Native code | Metrics show native callbacks, and no difference or rejection |
| Webhooks | A receiver fails 1% of the requests, and the connector is killed or stopped. Every output is accepted, signed, and sent only after its key's previous one was accepted |
| Backtests | With a configuration that changes every output, the `removed` ones equal the record, and the `added` ones differ only in that field |
| `rebuild --since` | After a bad deploy and its fix, under traffic, each key's sum is its number of messages |
| Queries | A filter over 1,500 evicted and changing instances returns each match once |
| Audit log | Each success has one entry, an unknown outcome at most one, and a refusal none that applied. Numbers have no gap |
| Resized states | Random resizes, writes and traps equal a model, byte for byte |
| `backup create --follow` | In a separate, quiet cluster, 15 kinds of single change, some followed by a fault. The next backup is restored, and must equal the cluster |

Each run also doctors its record in 20 ways, such as a lost message, a stale read or a reset with no effect. The checker must report each under the right promise. The last seven rows have no doctored records.

## Results

| Commit | Nodes | Also checked | Acknowledged | Native callbacks, at least | Violations | Doctored records caught |
|---|---|---|---|---|---|---|
| aecfd814 | 4 | | 156,545 | 184,651 | 0 | 20 |
| 9ba486e1 | 4 | Webhooks | 148,753 | 175,990 | 0 | 20 |
| b25b94fc, with the audit log | 4 | Webhooks, queries, audit log | 125,162 | 208,401 | 0 | 20 |
| 629fbb97 | 4 | Backtests, `rebuild --since` | 112,436 | 187,879 | 0 | 20 |
| 95044407 | 4 | All | 331,037 | 588,740 | 0 | **19** |
| d5e7c465 | 5 | | 392,825 | 484,546 | 0 | 20 |
| **312580bb**, after the last feature | 5 | All | 361,839 | 636,402 | 0 | 20 |

The one miss was the doctoring's fault: it removed the output of a message whose outcome was unknown, which is allowed. It now takes an acknowledged one, and that record then gives 20.

The last run checked 89,185 webhook deliveries, 14 backtests with 140,202 findings, 13 repairs, 21 queries, 294 audited successes and 41,847 resizing messages. At 95044407, all 64 restored backups of `--follow` were equal.

### An hour of overlapping faults

At aecfd814, nine nodes in three zones took 20,000 messages/s, of which `pawl verify faults` sent and checked 18,000. A probe sent to each of the 63 partitions.
The faults were crashes, reboots, planned stops, pauses, empty and old disks, and cuts of a node or zone, of up to 48 s. A pair had at most one lost disk, every node returned, and the next pair waited for full redundancy.

**85 pairs and 75.7 million acknowledged messages gave no violation, no exit and no need for an operator.** The table has each pair's longest stall. A node counts as up once it accepts connections.

| Stall | Median | 90th percentile | Longest |
|---|---|---|---|
| In all | 1.8 s | 10.2 s | 43.9 s |
| While a majority was up and connected | 1.1 s | 2.1 s | 36.4 s |

Three pairs took over 5 s with a majority up. Two, of 36 and 30 s, were an empty disk or a reboot beside a node that was not yet demoted, which is [known issue D4](../docs/known-issues.md): they ended when that node returned, and would otherwise need an operator.
The third, of 6.8 s, was an empty disk beside a reboot, with no idle CPU. Full redundancy took a median of 12 s, and once 127 s.

### Availability

No key was wrong in any of these runs. They used aecfd814, d5e7c465 or 312580bb, at up to 20,000 messages/s. Probes are 0.1 s apart, so shorter stalls can go unseen.

| Case | Target | Result |
|---|---|---|
| Three nodes: a death during another's pause, crash or planned restart of 6 to 26 s, or just before its crash | 5 s from a majority's return | 0.5 to 1.3 s, in 18 trials |
| Six nodes: the same, or a death while a zone is cut off | The same | 0.6 to 1.8 s, in 5 trials |
| All three nodes crash; all reboot | The same | 1.5 s; 2.1 s, on idle CPUs |
| A process exits | 0.5 s | Up to 0.28 s, in 4 trials |
| A node is paused, or a node or zone is cut off | 2 s | 1.0 to 1.2 s, in 8 trials |
| A planned stop | 0.25 s | Up to 0.07 s, in 4 trials |
| A disk copy of 0.3 s earlier is put back, and the only other current node is down | Detected | Every partition waits, and a plain `proceed-without` is refused, in 3 of 3 trials |
| All reboot, and one never returns | The status names the command | It does, on three and six nodes, and that command resumes the cluster |
| A crashed process votes again, at 400,000 messages/s | 3 s | **Missed: 3.4, 4.2 and 4.4 s**, at 629fbb97 |

In the last case, the three nodes and the load shared 8 CPUs, which carried only 284,000 messages/s across the crashes. The process took 2.7 to 3.1 s to write its first log line.

**Starved CPUs miss the 5 s too.** With a load average of about 150, a reboot of all five nodes stopped some partitions for over 30 s, of which the processes' start took about half.
Once, with no idle CPU, the catalog of six nodes had no leader 15 s after a reboot without one of them. That run kept no logs. In a repeat, it had one 12.5 s after the reboot.

## Finds

Besides the runs above, 24 seeded runs accepted a data loss beside added partitions, and two restored backups while one node's clock was a day ahead. The clocks gave no find.

| Find | Outcome |
|---|---|
| After a loss had undone added partitions, an earlier cursor of all streams got `INVALID_ARGUMENT`, and not `CURSOR_EXPIRED` | Fixed in 8ec51022 |
| If all replicas of a partition were on lost nodes, the status named a `proceed-without` that succeeded and changed nothing, without end | Fixed in 8ec51022: it says to start those nodes with empty disks |
| A node that resumed from a pause reported, for 5 s, that a dead peer's clock differed | Fixed in 2aecc6d1 |
| `cluster status --wait` exits with 0 while a module's code is lost | Not changed. The replicas are normal, and the output names the problem, so a script must read more than the exit status |

Each fix was confirmed by repeating its reproduction.

## Not checked

- A real power loss, damaged or full disks, separate machines and TLS. A kill keeps the page cache, so a missing fsync would go unnoticed.
- An upgrade between releases: the planned restarts used one build.
- Kafka, MQTT, rollouts, layouts, quotas, tenants' isolation, tokens for one stream, the console, and erasure from files.
- The hour on the final code, and rates near the maximum.
- Splits and moves of slices, which this release does not have.
