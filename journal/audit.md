# An independent audit of the promises

## Problem

The simulator and `pawl verify faults` grew up with the system, and the second drives only one named source and one module. Nothing checked HTTP, the
Kafka connectors, timers, traps and replacements together on real processes. The `audit` module was written from the requirements, the README and
`docs/`, by an author who had written none of the system and had not read either checker's code.

## Design

| Option | Verdict |
|---|---|
| A general linearizability search | Not built: a busy key has 100,000 operations, and a search is exponential |
| Check while recording | Not built: a read can arrive before the output that explains it, so the code would be mostly bookkeeping |
| Keep everything in memory, and check at the end | Chosen: about 300 bytes a message, and the checkers are functions of a history that tests can construct |

Every callback, including timers and upgrades, emits its inputs and the digest that it leaves. So the outputs give each instance's order, and a read's digest
names the callback before it. Each request then only narrows the time bounds of one callback, and one pass decides whether the bounds fit the order.
The stream has two modules: one is never changed, and the other traps on one message in 1,009 and is reset, deleted and replaced. Clients use the tenant's own
token, so a node that answers from an old catalog shows as a wrong error.

## Promises and checks

Names are those of `Promise`. `HistoryCheckerTest` has 34 histories with one defect each. The checks marked * are single comparisons in the recorders, with no such test.

| Promise | Source | Check |
|---|---|---|
| Each module applies an acknowledged message once, to its key; an unknown one at most once | P1, README | `EXACTLY_ONCE` |
| That holds across restarts of a named source, repeats under an idempotency key on any node, and crashes of the Kafka source | Sending, HTTP, Kafka | `EXACTLY_ONCE` |
| A rejected message is not applied, nor is another batch under a used key | Sending, HTTP | `REJECTION_HAS_NO_EFFECT` |
| Messages apply in order per key | Main job | `SOURCE_ORDER`; across sources, `LINEARIZABLE` |
| After a restart, move or eviction, a state equals the replay with the recorded time and randomness | P2 | `STATE_EQUALS_REPLAY`, on every output, read and final state |
| `instance replay` agrees | Writing modules | `REPLAY_MATCHES`* |
| A callback is atomic; a trap leaves one dead letter, which is kept, and stops no other module | Writing modules | `TRAP_IS_ATOMIC`, `EXACTLY_ONCE` |
| Time is constant in a callback, and never decreases | Writing modules | `RECORDED_TIME` |
| A timer is durable, and fires once, not early, unless it was replaced or canceled | Writing modules | `TIMER_FIRES_ONCE` |
| No write of a fenced generation is visible | P3, F3 | `GENERATIONS_FENCE`; a state with no output fails `STATE_EQUALS_REPLAY` |
| A reset shows the old state or the new, and a retry does not repeat it | P3, Sending | `RESET_APPLIES_ONCE` |
| No partition runs the old version after another ran the new; each missed upgrade runs in turn; a resetting deploy discards all state | P3, Architecture, Writing modules | `ATOMIC_REPLACEMENT` |
| A read sees every earlier acknowledgement, through either interface | Replication | `LINEARIZABLE` |
| Outputs are complete, in order per key, with stable ids; a kept cursor, `Last-Event-ID` and the Kafka sink give no duplicate | P4, HTTP, Kafka | `ORDERED_OUTPUTS`: all three readers get the sequence that the model accepts |
| Outputs are retained until every subscription has committed them; a node with an old or empty disk gives no wrong answer | Sending, Operations | `NO_WRONG_ERROR`* |
| Nothing unsaved is acknowledged | P5, F1 | `EXACTLY_ONCE` after power loss; and the progress log, read while no majority exists |
| The cluster resumes when the faults end | Operations | `PROGRESS`* |

Not checked: the sandbox's limits, quotas and tenant isolation, access control, rollbacks, resubmitted dead letters, two live producers of one named source, Kafka's own
failures, the operator's overrides, and all latency targets. [Guarantees](../docs/guarantees.md) names the tests for those.

That page lacked five of these promises: the order of a source's messages, resumed event streams, the connectors, the order of versions, and retention. It overstated
three: a tenant over its fuel does delay its loop for one callback, `REJECTED` describes one call and not earlier ones, and progress needs every node with a replica.

## Runs

Five 4-core VMs with TLS and 60 partitions, and one 8-core VM for the audit, a Kafka broker, two sources and a sink. The nodes had `log-mib=512`, `history-mib=1536` and
`instance-memory-mib=24`, which is too little for the 200,000 instances, so they were evicted and loaded throughout. A deploy came every 10 s, and every third reset state.

```sh
bin/audit --address ... --http-url ... --ca-certificate fleet/ca.pem --kafka-bootstrap-servers ... --seconds 470 --rate 30000
```

The connectors' commands are in [guarantees](../docs/guarantees.md#binaudit); a loop restarted them. Run 1 had the same faults 10 s earlier in its schedule.

| Second | Fault |
|---|---|
| 12, 310 | Node 2, then node 4, is paused while its disk is copied |
| 22 | Power loss of node 1, for 5 s |
| 40 | Node 3 is paused for 20 s; a source and the sink are killed |
| 68 | Nodes 1 to 3 are cut off from 4 and 5, for 12 s |
| 87, 102, 117 | One-way loss, for 6 to 8 s each: from node 3; to node 4; from all nodes to the clients |
| 130 | Node 5's disk gets 20 operations a second for 18 s, and node 2 loses power meanwhile |
| 168 | Power loss of nodes 1 to 3, for 6 s |
| 196, 225 | Node 2 returns with its disk of second 12; node 3 with an empty one |
| 253 | All disks get 200 operations a second, and then all nodes lose power |
| 292 | Every node is cut off from every other, for 8 s, while clients reach them all |
| 308 | A source and the sink are paused for 12 s, past the session timeout |
| 325 | Node 4 loses power silently for 48 s, so its replicas are rebuilt elsewhere, and returns with its disk of second 310 |
| 394 | Node 1's clock is 60 s ahead, for 8 s |
| 406 | All connectors are killed |
| 422 | Power loss of all nodes; node 5 returns with an empty disk |

| | Run 1, `00208ec` | Run 2, `5402700` | Run 3, `d1a56a3` | Run 4, `3093b7a` |
|---|---|---|---|---|
| Seconds, and offered messages/s | 510; 40,000 | 470; 30,000 | 470; 30,000 | 470; 30,000 |
| Messages confirmed; rejected; unknown | 14,264,933; 542,966; 278,604 | 11,531,855; 475,484; 128,363 | 11,111,174; 381,275; 91,024 | 11,255,398; 397,302; 75,794 |
| Confirmed through HTTP; through Kafka | 185,200; 5,125,700 | 1,644,100; 3,534,611 | 1,133,600; 3,532,652 | 1,317,300; 3,536,871 |
| Batches repeated after success; other batches refused | 136; 158 | 1,507; 1,562 | 1,052; 1,075 | 1,235; 1,202 |
| Outputs, the same for each of the three readers | 32,673,364 | 26,524,007 | 25,681,306 | 25,947,722 |
| Timers; upgrades; dead letters | 1,338,676; 2,601,912; 14,258 | 1,088,607; 2,288,195; 11,447 | 1,048,005; 2,344,283; 11,028 | 1,059,583; 2,354,322; 11,197 |
| Reads; replays | 56,680; 174 | 60,037; 183 | 59,546; 182 | 47,497; 203 |
| Resets; deletes; explicit evictions | 4,461; 4,363; 4,717 | 4,387; 4,517; 4,759 | 4,642; 4,590; 4,856 | 3,960; 4,098; 4,205 |
| Deploys that keep state; that reset it | 31; 15 | 28; 14 | 29; 14 | 29; 14 |
| **Violations** | **0** | **0** | **0** | **0** |

Run 2 has a lower rate because run 1's one event stream fell 7 million outputs behind, and the repaired HTTP senders add load. Most rejected and
unknown messages are the ephemeral source's, whose timeout is 3 s. In every run, nothing was acknowledged or output
while all nodes were cut off from each other.

Run 3 repeats run 2 after the last changes to replication. Its HTTP senders confirmed 31% fewer messages. After each power loss of three or five nodes, they
completed at most 3 batches a second, against 35 to 85 between other faults, until about 20 s after the restart or longer. That includes 20 s in which the cluster was healthy
and the Java sources kept their rate. These senders wait for each batch, and time out after 4 s. The cause was [found later](http.md#slow-batches-after-a-restart); run 2's log was not compared.

The same build ran seeds 1 to 20,000 of `pawl verify simulate` on four more 8-core VMs, in about 5 minutes: no violation, with 27,482,114 acknowledged messages
and 1,368,283 faults.

Run 4 repeats run 3 after [the review of idle groups and stall handovers](design-review.md#review-of-the-changes-from-3c5ed71-to-3093b7a) and its fixes. Its HTTP senders
confirmed 16% more than in run 3, and still 20% fewer than in run 2; its probes completed 20% fewer reads, which was not traced. The same build ran these on 8-core VMs:

| Command | Acknowledged | Faults | Violations |
|---|---|---|---|
| `pawl verify simulate --seed N --seeds 5000`, for N of 1, 5001, 10001 and 15001 | 27,322,554 | 1,442,046 | 0 |
| `pawl verify faults --duration 30m --rate 100000 --seed 21`, with 207,204 reads and 20,572 resets | 179,999,763 | 210 | 0 |

As a control, all five disks of the first cluster were rolled back by about 20 s under load, which no system survives. The audit reported 159,727 violations of
`EXACTLY_ONCE`, and violations of nine other checks.

The VMs' power loss drops what was in the page cache, but keeps direct writes. The WAL and the runs use direct I/O, so these runs show that nothing is
acknowledged before it is written, and test the manifest's syncs. They would not notice a missing `fdatasync` after a direct write.

## Findings

**An idempotent repeat could apply twice.** Found by reading, since no run lasts long enough. Marks expire 11 minutes after their last message. A repeat that began
in the tenth minute stamped its messages as new, and could be retried for up to 10 more. If an outage held it past the eleventh, it met no mark and was applied again.
HTTP was within the margin, at 40 s a request; the Java client was not.

| Option | Verdict |
|---|---|
| Keep marks for 21 minutes | Rejected: it halves what the source quota allows |
| Backdate the messages by the client's clock | Rejected: a first attempt would expire after 45 s, and sooner with a wrong clock |
| The claim answers with the time of the key's first claim, and the messages carry it | Chosen: the existing age check then refuses them. The claim itself is retried for at most 45 s |

`IntakeTest` and `ProducerTest` have the regression tests.

**A message for two modules could livelock above the memory budget.** Run 1 violated no check, but its HTTP senders completed 4 of 100 batches a second, even between faults. The first guess was
the overloaded client machine; thread dumps showed the nodes waiting for messages, and the senders recovered after each resetting deploy, which frees memory. Over the
budget, a partition swept in every turn, and two sweeps evict any clean instance. So one instance was evicted while the other loaded, and then the reverse, until the
partition's queue timed out after 5 s. A leader with blocked work now sweeps at most every 50 ms, unless memory is exhausted. `IntakeTest` has the regression test.
A first version of it passed without the fix, because both instances were requested in one load. In run 2 the senders keep their rate between faults.

Reading `MembershipCheck`, `Recovery`, the state store and `InstanceCollector` found nothing. These suspicions were each ruled out:

| Suspicion | Why not |
|---|---|
| A run's file is reused while the durable manifest lists it | The committer holds its reference until the next manifest's directory is synced, and recovery syncs the directory before it reuses a file |
| A merge drops a row for a newer run that a crash then loses | One manifest lists both or neither |
| The store's deletion of a group is durable and the WAL's is not | Start-up raises each side to the other's generation |
| A collected instance is evicted before its batch is stored, or an uncollected one is removed | Nothing leaves the table between `collectChanges` and `onChangesStored` |
| `Recovery` remembers a peer as normal after that peer has been rolled back | That peer needs a poll of its own, and the election must be unanimous |

## Review of changed fault tests

| Change | At least as strict? |
|---|---|
| The history budget's bound in `DiskSpaceTest` | The first version was never committed, so it cannot be compared. Its replacement allowed 75% to 102% of the budget in payload bytes, where 82% is right: 4 segments too few or 11 too many. It now also bounds the files to one segment |
| `6c569fd`: the simulator's data-loss bound and consumers | Stricter: a removed node's recovery is no longer awaited, and consumers stay lazy |
| `ec7871a`: dead letters under tight quotas | Stricter: all trapping messages were exempt from exactly-once, and now only one whose discard got no answer is |
| `7c05b4f`: an idle consumer commits once | Stricter than `d7d64bb`, which committed after every page; looser than `6c569fd` only in the consumer's own delay. It sends no cursor that it would not send anyway, so a missed wake-up still stalls for good, and the 60 s limit is unchanged |
| New simulated faults, and 80 seeds | Yes: 76% of seeds draw as before, which is 61 of 80 on average against 60. No invariant was changed |
| `ProducerFaultTest` | Stricter: `APPLIED` only, where `DUPLICATE` passed |
| Replication's tests | Yes: the inlined configurations have the same values, and four tests are new. `TestNode` confirms every membership, which is the old behavior; `ObsoleteMembershipTest` covers the refusals |
| `DiskFaultTest`, `DiskSpaceTest` | Yes: only the cases for RocksDB's `CURRENT` file are gone. `RetainedLogTest` went with the code that it tested, and the new `rows` case checks its purpose |
| `verify faults` and `FaultRunTest` | Yes: the first test keeps its seed, rate, duration and faults, and states also have padding checked |

## Review of the changes from `5402700` to `d1a56a3`

A second reader, who wrote none of them, found no safety bug and no loosened test or checker.

| Change | Why it is safe |
|---|---|
| `FlushQueue` and `Flusher` | The queue only delays the start of a collection; a batch is still written only once its entry is committed. A group leaves the queue before it waits for that commit, and on closing, so one without a quorum blocks no other. Its batch does not count toward the queue's bound meanwhile |
| Two passes in `ReplicaHost.endTurn` | A follower still reports only what is durable. A leader still serves only after it has applied its whole log, and a flush in the first pass is a cut at the applied index |
| `Handover` | It affects availability only: reads are confirmed by a quorum, not by a lease. The timeout restarts once per transfer. A call is refused with `NOT_LEADER` before it has any effect. A transfer, also from a slow disk, now waits for a follower with at most 32 entries to apply |
| `Applier`'s prefetch | It passes only committed entries, and only requests loads. A load never replaces a resident instance, and `apply` checks residency again |
| The WAL's `RecordReader`, already in run 2 | Only the size and the path of a read changed. Both paths verify the checksum, which is bound to the WAL and the position |
| Tests | Assertions were only added, apart from `FrameTest`'s new field. `PartitionFixture` now prefetches on every restart, so the existing properties cover it |

`7471989` prunes the search of the simulator's `InstanceChecker`, and is exactly as strict. It only removes successors, so it accepts no history that was rejected.
It rejects none that was accepted: an unanswered reset of an empty instance changes nothing, and two available unconditional resets can be exchanged so that
the one that ends first comes first. The old and the new checker gave the same verdict on 2,000,000 random histories of up to 6 callbacks, 3 reads and 6 resets:
1,274,639 accepted, 393,106 violations of `P2_STATE_EQUALS_REPLAY` and 332,255 of `LINEARIZABLE_READS`. That comparison is not in the repository.

## Promises added between `3c5ed71` and `3093b7a`

| Promise | Page | Check |
|---|---|---|
| An idle loop wakes five times a second; the election timeout counts from a keep-alive's arrival; full heartbeats resume after 500 ms | Replication | `IdleGroupTest`; the simulator |
| A leader that stalls repeatedly hands over, and is refused leadership for 5 s; one stall or a long turn moves nothing | Replication | `StallTest`; the simulator and `slow-down` in faults, for safety |
| Stalls on all nodes move nothing once each has stalled a few times | Replication | Overstated: [two of 60 runs](slow-replica.md#independent-stalls-on-all-nodes) had a later handover. It now says "seldom" |
| A handover refuses new requests, which clients retry, and commits what it has accepted | Replication | `StallTest`, `FailoverTest`; the simulator's `P1_EXACTLY_ONCE` and `P4_ORDERED_OUTPUTS` |
| A blocked queue loads the instances of its next 256 tasks together | Architecture | `IntakeTest` |
| A sole tenant's first 1,000 fuel of each checkpoint are free | Limits | `SchedulerTest` |
| The entry cache is up to an eighth of the heap, and a peer's read window 1/64 of `memory-mib` | Replication, Operations | Read in the code only. Below 1024 MiB the cache is a 32nd |

No new warning or default can give a wrong result. The advice on huge pages affects only speed, and the short retention of the Kafka Streams peer only its benchmark, which verifies its results.

| Changed test | At least as strict? |
|---|---|
| `StallTest` allows one handover at the onset of independent stalls | No, but the first version was wrong: it contradicted the test that requires a handover after one node's second stall. A new test restores the assertion of no handover in 120 s, after three stalls of all nodes |
| `TestNode` and `TestNetwork` defer keep-alives | Yes: they do what `Node` does, with the same losses and delays, and no assertion changed |
| `followerThatMissedTheLastCommitStillLearnsIt` | It could not fail: the leader never became idle, and its flush 1 to 2 s later sends an append anyway. It now waits for a keep-alive and ends before the flush, and fails without the follower's check |
| The regenerated fixture of format 1 | Yes: its test is unchanged. It is acceptable only because nothing is released: the log entry's version is still 1, so older data is not refused. With the old fixture, the test had not ended after 70 s |

Counters in a temporary build showed what the simulator reaches:

| Seeds | Idle heartbeats of partitions | Keep-alives after a missed commit | Handovers for stalls | The same, with the new fault `REPEATED_PAUSES` |
|---|---|---|---|---|
| 1 to 80 | 28,718 | 17 | 0 | 23 |
| 1 to 1,000 | 307,060 | 154 | 3 | 145 |

The new fault changes what each seed draws, so the six [planted bugs](simulation.md#aiming-the-faults) that the fewest seeds catch were planted again at `3093b7a`, from their descriptions.
Of seeds 1 to 80, 33 failed without the term and generation checks, 21 with unconfirmed reads, 18 with a recovering replica's vote, 11 without the term poll,
8 with a recovering replica's append responses, and 4 without the confirmation of a membership. The other five were not planted again.

## Administrative operations

The audit checked deploys and resets, but no removal, revocation, quota, rollback or subscription. A model that had written none of the system, and had not read the
simulator, added them from the requirements and the manual.

| Option | Verdict |
|---|---|
| One history of the whole catalog | Not built: an unknown change stays pending forever, so the search doubles with each |
| A fixed script that stops at its first unknown answer | Not built: it would stop exactly where the faults are |
| Short histories, each in its own tenant, with a linearizability search | Chosen: at most about 150 operations, and a stream's scenario ends after 6 unknown ones |

Half of the calls time out after 2 s, so that faults give unknown and rejected answers, and the others after 25 s, so that they are retried across leader changes.
`AdministrationCheckTest` has 23 tests, each of which accepts a history with the right answer and rejects it with a wrong one. `AuditRunTest` makes the check of timers fail on a real node.

| Promise | Source | Check |
|---|---|---|
| Success means applied once; any error but `OUTCOME_UNKNOWN` means no effect, also later | Operations | `STREAM_CHANGES_ARE_TRUE`, `QUOTA_CHANGES_ARE_TRUE`, `SUBSCRIPTION_CHANGES_ARE_TRUE` |
| A delayed change leaves a namesake alone | Operations | The first and the third; an unanswered HTTP request may begin at any later time |
| A stream or module under a reused name has no old state, and the stream no old output | Design | `STREAM_CHANGES_ARE_TRUE` |
| A repeated deploy or rollback changes nothing. A rollback withdraws `on_upgrade`, returns idle instances unchanged, and leaves converted ones behind unless it is forced | Writing modules | `STREAM_CHANGES_ARE_TRUE`, on each instance's list of callbacks |
| Concurrent changes of quotas are all kept | Operations | `QUOTA_CHANGES_ARE_TRUE` |
| A new token and stream work at every node | Operations | `CREATION_IS_IN_FORCE` |
| A removal, revocation or rate of 0 that succeeded is in force, also on open connections | Operations, Limits | `REMOVAL_IS_IN_FORCE` |
| A reader gets every output after its cursor, or `CURSOR_EXPIRED` | Sending | `NO_SKIPPED_OUTPUT` |
| After an outage or a jump of all clocks, messages go before timers; timers keep firing after the correction | Writing modules | `MESSAGES_PRECEDE_TIMERS`; `TIMER_FIRES_ONCE` and `PROGRESS` |
| A group with two lost disks waits, and loses nothing once one returns | Operations | `EXACTLY_ONCE`; and `cluster status`, read during the fault |

Not covered: `--accept-data-loss`; adding, draining and removing nodes; an `on_upgrade` that traps; a rollback to a named version; two concurrent changes of one module;
what a node answers by itself to a revoked token; the command line; data of release 0.1.0. These runs also left out the Kafka connectors.

### Runs

Five 4-core VMs with TLS, 60 partitions and 3 loops, and one 8-core VM for the audit. The nodes had `memory-mib=3072`, and the other settings of the earlier runs.

```sh
bin/audit --address ... --http-url ... --ca-certificate fleet/ca.pem --seconds N --rate 20000
```

| Schedule | Faults, in order |
|---|---|
| A, 345 s | The link from the catalog's leader to one node is cut, and to another in one direction; power loss of that leader; a pause of 12 s; a 3 to 2 split; one node is isolated; one hears no peer; one reaches only one peer; a disk with 20 operations a second; an emptied disk; one clock is 1 h ahead for 8 s; power loss of all; all clocks are 1 h ahead for 15 s; all are isolated; all are paused; power loss of all, and one returns empty |
| B, 290 s | Node 3 is isolated, so that it lags; nodes 1 and 2 lose power and return empty; 33 s later node 1 gets its disk back; all clocks jump 20 s; five partitions, two of them one-way; three pauses; all disks get 60 operations a second, and all nodes lose power; 3% packet loss; one clock is 60 s behind |
| C, 290 s | 35 random faults of 2 to 7 s, about 3 s apart: 20 isolations of one node, 5 other partitions, 6 pauses and 4 power losses |

| | Run 5, `e2fe654` | Run 6, `e2fe654` | Run 7, `6987e35` |
|---|---|---|---|
| Schedule | A | B, on run 5's cluster | C |
| Messages confirmed; rejected; unknown | 5,111,077; 278,659; 33,214 | 3,894,108; 262,820; 43,955 | 4,331,138; 76,759; 10,571 |
| Outputs, the same for both readers | 12,136,110 | 9,201,422 | 10,211,398 |
| Scenarios: stream; access; quotas; subscriptions | 113; 495; 286; 223 | 81; 342; 209; 154 | 63; 287; 150; 128 |
| Their changes: definite; rejected; unknown | 12,353; 47; 65 | 8,748; 4; 96 | 6,827; 27; 131 |
| Their sends and reads | 31,275 | 21,773 | 17,805 |
| Timers; reports that moved a 6 s timer | 479,177; 69,400 | 360,822; 58,400 | 413,532; 58,400 |
| Expired cursors of the lagging reader | 16 | 14 | 18 |
| **Violations** | **1** | **0** | **0** |

In run 6, 17 of the 60 partitions waited while both disks were empty, and `cluster status` named them and the command. They continued by themselves when one disk returned.

### Findings

**A name resolved to a removed stream.** In run 5, a stream was removed and deployed again while node 2 was isolated. 6 s after that deploy had succeeded, an HTTP send
at node 2 began. It found no catalog leader, took the old stream's id from the node's own copy, and reached a partition once the network had healed. The answer was 404 for a stream
that existed. Nothing was lost. Every lookup by name had this fault, in the Java client too.

| Option | Verdict |
|---|---|
| Never read a node's copy | Rejected: intake by name would stop while the catalog has no leader |
| A node answers only if it has heard from a peer recently | Rejected: it depends on timing, and two nodes that are cut off together hear each other |
| Each caller looks the name up again after `NOT_FOUND` | Rejected: a dozen callers, and a missing instance has the same code |
| A partition confirms the id that a copy gave | Chosen: a removal that succeeded is in force on every partition. It costs one read, and only after the leader has not answered for 500 ms |

`StreamFinderTest` has the regression test, and fails without the fix. The fault appeared once in 113 scenarios, so run 7's 63 are weak evidence by themselves.

**The checker's first model of a forced rollback was wrong.** A run on one machine reported one history in 135. The model gave every state the restored layout at once, and so expected a second
`on_upgrade` when the withdrawn binary was deployed again. An instance that was idle in between keeps its layout and is not converted twice, which is what the design requires. The model now
predicts exactly that, a test rejects the second conversion, and the manual says when the state changes its layout.

**HTTP is slow beside one cut link.** A node does not relay its HTTP requests through a peer, so those that need the unreachable node time out. The senders, which draw a node for each batch,
fell from about 25 batches a second to 3 to 5. No promise covers this.

### The run after the last fixes

Run 8 checked `0b0103e` on the same setup, for 240 s, with 13 faults in this order: a cut link; one node's packets are lost; power loss of one; a pause of 12 s; one is isolated;
one hears no peer; one loses power and returns empty; a 3 to 2 split; all are paused; all lose power; one reaches only one peer; one is isolated; a pause of 4 s.

| | Run 8 |
|---|---|
| Java sources' messages: applied; duplicate; rejected; unknown | 3,061,702; 88,102; 73,211; 42,028 |
| HTTP batches; timers | 6,130; 352,295 |
| Outputs, the same for both readers | 8,694,415 |
| Scenarios: stream; access; quotas; subscriptions | 69; 309; 175; 144 |
| **Violations** | **0** |

No node logged an error. The run precedes the pipelined WAL, chunked intake and inputs on two replicas, so it says nothing about them.

Run 9 repeated that schedule on `f371a38`, which has all three, and also the intake tick, suspended callbacks and bulk sending. It had **no violation**: 3,900,586 messages were confirmed,
140,779 rejected and 11,758 unknown, both readers got the same 9,251,683 outputs, and 780 administrative scenarios passed. It had no full disk, damaged file or Kafka connector.

## Sequences, forwarding and configuration

A model that had written none of these features added them to `bin/audit`, and read the changes since `0b0103e` that are listed below.

| Promise | Check |
|---|---|
| A message with a sequence applies once, through the Java client and `POST /v1/messages`, however often and wherever it is repeated | `SEQUENCE_APPLIES_ONCE` |
| Each `send` of a committed callback is delivered once, and in order for each pair of instances | `FORWARDED_ONCE`, `FORWARDING_ORDER` |
| No callback sees an old configuration after another has seen the new one | `ATOMIC_CONFIGURATION` |

Twelve tests give these checkers constructed histories.

### Runs

Run 10 had the setup of run 8, and 15 faults in 330 s: a pause while node 2's disk is copied; a power loss; a pause of 20 s; a 3 to 2 split; one node hears no peer; a disk with 20 operations a second, during which
node 2 loses power and returns with the copy; a kill for 36 s, during which another node returns empty; all disks get 200 operations a second, and all nodes lose power; all are isolated; a planned stop; all are paused;
all lose power, and one returns empty.

Run 11 had three nodes and 15,000 messages/s for 170 s. Node 3 lost power for good. From 5 s later, each survivor in turn was killed and restarted: with its disk, with a copy from before node 3's loss, and empty.

| | Run 10, `f06435e` | Run 11, `f06435e` |
|---|---|---|
| Java sources' messages: applied; duplicate; rejected; unknown | 2,873,534; 134,433; 175,748; 78,682 | 844,985; 75,295; 224,278; 79,962 |
| Sequenced messages from Java: applied; duplicate | 467,895; 50,297 | 115,205; 11,733 |
| HTTP batches: plain; sequenced | 9,900; 9,658 | 2,382; 2,416 |
| Forwarded messages; changes of configuration | 925,845; 51 | 232,489; 20 |
| Outputs, the same for both readers | 9,188,391 | 2,686,247 |
| Administrative scenarios | 991 | 233 |
| **Violations** | **0** | **0** |

No node logged an error. In run 11, intake resumed each time with no operator. A named source stalled for 5 and 7 s with intact disks, 8 and 10 s with old ones, and 14 and 23 s with empty ones. A source waits for its slowest
partition: after the last restart, the first replicas had recovered within 6 s. Of the replays, 8 of 241 and 11 of 150 reported a gap, as the manual allows after two lost disks.

The same build ran the simulator on 8-core VMs:

| `pawl verify simulate` | Seeds | Acknowledged | Faults | Violations |
|---|---|---|---|---|
| Default, which has demotion | 1 to 20,000 | 28,080,775 | 1,302,693 | 0 |
| `--pipeline` | 1 to 20,000 | 3,315,819 | 1,304,472 | 0 |
| `--data-loss` | 1 to 2,000 | 162,750 | 105,905 | 0 |

### Review of changed tests

| Change | Was the old one wrong, and is the new one as strict? |
|---|---|
| `98d9944`: the simulator's clean-up waits for recorded calls | Yes, and yes: an unrecorded removal had made a true answer inexplicable |
| `9dc008e`: `ReplicaComparison` skips removed nodes | Yes, and yes. It now also requires three replicas, so it cannot pass by comparing too few |
| `1f99459`: partitions become idle before their replicas are compared | Yes, and yes |
| `4ad9ab0`: `TimeOrder` replaces `RECORDED_TIME` | Yes: a suspended callback keeps the time of its start. But the replacement was looser than needed, and now orders times per tenant |
| `DamageTest`, `DiskDamageTest`, `ClientConnectionTest` | As strict or stricter |
| `DiskSpaceTest` | Its lower bound had become one segment looser, and was restored |
| `EnforcementTest` cuts a node's links earlier, and creates a stream before a token | Yes, and yes: `FindStream` may be stale by its contract |
| `FinalAudit` exempts the stream of the merge probe | As strict for every other stream |

No checker noticed a replay that fetches no inputs. The simulator's `ReplayCoverage` now does: with that bug planted, 19 of seeds 1 to 80 fail, and without it none of seeds 1 to 200.

### Review of changes

Reading found nothing in `4ad9ab0` (suspension), `760e98b`, `9029767`, `37216c6`, `a9cbd77`, `66154ff`, `0fd80f6`, `c37ee53` and `ab2b781`, nor in cold and merged deltas, live configuration,
puts, usage totals, WASI and disk marks. These findings were fixed:

| Finding | Fix |
|---|---|
| Redeploying a binary whose version had expired revived a dropped layout, and `UpgradePlan` then threw on the loop: 86 paths in 20,000 random histories | `e9d98f5` |
| Six catalog voters in zones of 3, 2 and 1 nodes did not survive the loss of the largest, as five had | `f06435e` |
| A read of outputs over HTTP could get 404 from a node's stale stream id | `27a74d5` |
| A source group could get `SOURCE_EXPIRED` for a message that it could have repeated | `fb186e6` |
| A sequence's flag could collide with an owner's id | `7945cb4` |
| Forwarding's marks, outboxes and batches in flight had no total bound | `ee03d4d` |
| A tenant at its quota could not delete an unconverted instance | `0791ce1` |
| A follower with a full volume counted as responsive although it heard no leader | `Replicator.onResponse` |
| A follower that awaited a flush on a full volume never reached the removal that frees space, and its loop did not park | `Partition.unblockRemoval`; tested with a fake replica only |

Five of the six earlier open items are closed: the check of replays (`e62691b`), catch-up reads in `OutputConsumer` (`98d9944`), stalled client frames (`f6a2a13`), two damaged replicas (`c6c52e2`),
and a log read across a relocation (`ab3908b`).

`/readyz` fails on a full volume, so a load balancer may drop every node just when an operator wants to remove data. It stays so: a 200 from a cluster that refused every message was the reported fault,
and a rolling restart must not proceed past such a node. The command line needs no load balancer, and the Helm chart's service also lists unready pods.

## Rebuild, rollout, erasure and backup

The audit now also rolls out, rebuilds, erases, and restores a backup and resends to it. The four checks of those promises have no planted bug yet.
Runs 12 and 13 had the setup and the faults of run 10, for 325 s.

| | Run 12, `f25f0c4` | Run 13, `d454134` |
|---|---|---|
| Java sources' messages: confirmed; rejected; unknown | 3,163,991; 258,256; 73,132 | 3,067,989; 241,029; 124,434 |
| HTTP batches, plain | 3,798 | 5,477 |
| Forwarded messages; changes of configuration | 440,136; 46 | 525,101; 48 |
| Outputs | 7,555,381 | 8,011,597 |
| Instances rebuilt; refused with `HISTORY_EXPIRED` | 38,885; 17,371 | 49,692; 10,663 |
| Rollouts; erasures | 20; 138 | 20; 131 |
| Backups: complete; `UNAVAILABLE`; restored | 4; 2; 2 | 5; 2; 3 |
| Administrative scenarios | 735 | 677 |
| **Violations** | **0** | **0** |

No node logged an error. HTTP completed 38% and 55% as many batches as in run 10, which was not traced; the added operations are the likely cause.

| Seeds from 100,001; violations | `f25f0c4` | `d454134` |
|---|---|---|
| Default | Under 12,000, stopped early; 5 | 12,000; 0 |
| `--pipeline` | 4,000; 0 | 3,600; 0 |
| `--data-loss` | 1,500; 0 | 1,200; **1** |
| `--backup` | 4,000; 1 | 3,000; 0 |
| `--rollout` | 2,000; 0 | 1,200; 0 |

**Open:** `--data-loss --seed 101018` violates `PROGRESS` on `d454134`. The catalog's voters shrink from five to three while the other two nodes are cut off, and then all three lose their disks.
The survivors' logs hold the old voters, but the new ones are known as settled. So `Recovery.isConfirmed` refuses the old voters as superseded, even after `proceed-without --accept-data-loss`, and the catalog never
gets a leader. No result is wrong. It is not fixed, because the same check keeps old disks from reviving a cluster; a fix must waive it only if the loss of every settled voter has been accepted.

The seeds of `f25f0c4` found two bugs. No checker was changed for either.

| Seeds | Cause | Fix |
|---|---|---|
| `--backup` 102431 | A late duplicate of `PauseForwarding` reached a new leader, and the backup lost a forwarded message | `eda7275` |
| 100890, 101776, 105068, 107239, 111900: `PROGRESS` | Brief stalls held the factor of `CheckpointThrottle` at 60 to 256 | `749004d` raises its minimum rate to 4 MiB/s; 1 MiB/s left two failing. Above that rate it still needs about 24 s to recover |

These findings came from reading, except the first:

| Finding | Fix |
|---|---|
| A pause within a turn counted twice in recorded time, so timers fired early (seed 404297695) | `6051f1d` |
| The new features together needed more than the 32 record types of the format | `5c47916` |
| A rebuild fired timers without regard to their new deadlines | `b313241` |
| A promotion during a rebuild reported success; promote and abort did not name their rollout | `7c3f51e` |
| Forwarding skipped messages for an erasure that was not committed | `32498e3` |
| Batched admission bypassed a restore's source filters, and deleting a source left them | By `e8f4f4c` |
| A restore reused output ids, and one error wrongly claimed no effect | `a7cd2ac` |
| A backup retried without backoff | `9756588` |
| A requested flush could keep references to the log, which would have ended the node during a backup. The fix for a full volume above had introduced it | `96dd227` |

Reading found nothing in the batched data path (`544b5e3`, `51fc055`, `7e4cbc0`), replication pacing (`a31be8b`, `97c0b44`, `9d579c8`) or sources per partition (`a7d6897`).
Nor did it in the cold winner's handover (`ee5afc0`), the interpreter's changed default path, or memory images with a base.
`SchedulerTest` now includes the instant of 180 ms (`d1a6cdc`), which is right and as strict: tenants resume in steps of 10 ms, and the expected count and its tolerance are unchanged.

The compiled tier, which is off by default, and the new superinstructions were not read. Reading covered the changes that put a promise at risk, and not every commit to the command line, connectors, packaging or manual.

## Open review items

These were found by reading, and have no failing test. None gives a wrong result.

- A repeated deploy is charged for a binary that is already loaded, so it can get `QUOTA_EXCEEDED`.
- A node that hears of a newer cluster epoch refuses clients until its catalog catches up, but keeps its leaderships meanwhile.
- Forwarded frames that wait for a congested partition are charged to no pool; only their senders' budgets bound them.
- One slow frame extends the timeouts of all calls of its client, which HTTP shares among tenants.
- A flush that waits for space holds up the other flushes of its loop. If its partition has none of the removed data, a removal's flush may wait behind it.
- `QuotaLender` polls every partition twice a second, even when idle.
- One congested partition counts as an overload of its whole loop. If the others write above the throttle's minimum meanwhile, their large checkpoints are slowed too.
