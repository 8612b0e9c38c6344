# A degraded node costs no more than a dead one

## Problem

A handover waits until everything is committed and its target has it. That needs the leader's link, and often its disk, because a lagging follower's entries are read from the WAL, behind all pending writes.
So under load a slow leader abandoned a handover each second, for ever, while its heartbeats kept the others from campaigning ([limits/06](bugs/limits-06.md), [limits/01](bugs/limits-01.md)).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Read durable entries without waiting for later writes | Repairs one way in which a handover hangs, and none for links, cold followers or full volumes |
| Send control messages ahead of entries | Entries would still take 20 s. It needs a second connection, since the kernel holds megabytes |
| Followers campaign when a leader commits late | The slow leader hears of that late too, and its clients wait meanwhile |
| **The leader steps down if the handover has not ended after half a second** | Chosen (`StepDownRule`). It needs no new frame, so it works during an upgrade |

- **Against churn.** The voters that are 8 times as fast must form a quorum. An overload slows all alike, and while one node is out, no second can go.
- **The election.** The leader tells the follower to which it has sent most to campaign. Its own log is the longest, so it does not campaign for 2 s. After that it does, in case the others cannot.
- **Links.** While entries are uncommitted, each heartbeat times a round of confirmation (`LinkMonitor`). A fifth of the shortest round trip goes into the frames' field for the sync delay, so the rules for disks cover links.
- **Queued frames** would restart the followers' timeouts for as long as they last, so the leader resets its connections. A node that leads nothing cannot measure its link, and so declines leadership for 30 s.

A stop needs no rule of its own: with an unfit disk this one applies, and a fit leader serves until it exits.

### Wrong guess

At first a probe counted for as long as it was unanswered. Once a group was quiet, only its dead follower had one, so that was the shortest round trip, and a healthy leader handed over.
`IdleGroupTest` and `CompleteHistoryTest` caught it. A heartbeat now probes all followers or none.

## The model

The model of replication got a step in which a leader steps down within its term, at any time, with unsynced entries. A campaign at any time, and an append that arrives in part, were in it already.

| Check | Result |
|---|---|
| Three terms, two writes and a restart | Holds in 5,253,797 states |
| With demotion and takeovers | Holds in 15,009,174 states |
| With a delayed message | Holds in 3,578,710 states |
| Progress beside a dead node | Holds in 249,464 states |
| 500,000 random walks | Hold |
| Planted: it drops its uncommitted entries | Loses a commit, in 9 steps |
| Planted: it forgets its vote | Holds, against our guess: its log is newer than any rival's of that term |

The model has no time, so it says nothing about the thresholds.

## The simulator

`DegradationProbe` gives a leader's node one permanent fault under load, and each of four sources of every partition must get 20 messages in turn acknowledged within 5 s.
With the step-down and the link's delay removed, 3 of seeds 1 to 60 fail it, all with a slow link. Its load is too light to hang a handover from a slow disk; `DegradedNodeTest` does that.

## Cost

Requests in flight get `OUTCOME_UNKNOWN`. A group that saturates every link may move twice per 30 s, since the idle nodes look fast.

The table has this change, the [bound on unsynced entries](bugs/limits-08.md) and the [pacing by apply lag](apply-lag.md) together, against the commit before them (881fbec0), alternately on 32 cores.
The disk was slow, and no run met the limits. The differences are within the noise.

| Run | Before | After |
|---|---|---|
| `pawl bench --workload fleet --warm-up 10s --duration 15s`: server µs per message | 17.8, 18.8, 20.3 | 23.2, 16.4, 15.2 |
| Its acknowledgement p99, ms | 90, 186, 49 | 73, 84, 148 |
| `--workload zipf --keys 500000 --rate 10000000 --warm-up 4s --duration 8s`: goodput, million/s | 4.50, 1.72, 4.95 | 4.60, 5.07, 4.86 |

In the first two `zipf` runs before, and the first after, the VM waited for its host's CPUs.

## Left

- A link is judged by the shortest round trip of a loop, so one that is slow to only some peers of a large cluster is not noticed.
- One busy partition behind a slow link may keep its round trip under 500 ms, and then keeps its leader.
- The status calls a node behind a saturated link down.

## An independent check

A model-run test on a saturated machine found no loss or wrong answer in 297,000 recorded messages, half of them in a mixed cluster with 0.3.0. It left these leads, each seen in few runs:

- Starved of CPU, a node twice judged its healthy link slow, and stepped down 709 times. With 1,024 partitions, an overloaded cluster had about 3,500 campaigns in 45 s, against 2,550 in 0.3.0 under unequal conditions.
- Overloaded with 240 partitions, throughput was 21% and 55% below 0.3.0's in two alternating pairs; with 48, side by side, 2 to 5%.
- On five nodes with slow links, the worst latency was 12 s. Leaders stepped down for a silent quorum, which starts no hold-off, and never by the rule for links.
- If a node dies while another rebuilds a replica that it discarded for space, that partition waits for the dead node.
