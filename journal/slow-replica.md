# A slow replica

## Problem

With one slow replica, other traffic's p99 may at most double. `pawl bench --rate 400000 --warm-up 25s --duration 24s --fault slow-replica` stops a node for 100 ms
of every 125, and p99 went from 8 to 116 ms. That is far below the election timeout, and the node's syncs were fast whenever it ran, so it kept a third of the leaderships.

The budget is small. In a fault of 8 s, 1% of the messages is 240 ms of that node's traffic. One pause must not move anything, so two stalls, or about 200 ms, are
lost in any design. The handover then has to finish within the 25 ms before the third.

## Detection

| Option | Why not, or why |
|---|---|
| A shorter election timeout | Every collection of that length would cause an election, with unknown outcomes. Not built |
| Followers time the leader's frames | Clients learn of a new leader only from the old one, so this ends no sooner, and it confuses a slow network with a slow node. Not built |
| A thread that sleeps and measures how late it wakes | It keeps an idle node awake, and the simulator has no threads. Not built |
| Each loop measures how late it runs | As fast, but it moved leaderships under load; see below |
| **The same, if the thread used almost no CPU meanwhile** | Chosen |

A parked loop cannot tell that its process was stopped, so it parks for at most 10 ms while its log is being written. An idle loop notices only late heartbeats.

- **One pause.** Stalls of 50 ms or more fill a bucket, which drains at a quarter of the running time. The threshold is 150 ms, and one stall adds at most 100.
- **All nodes alike.** Each frame carries the sender's total of stalls, which decays in 10 s. The leader's must be four times the target's.
- **Outdated totals.** After a pause of all nodes, the followers' last frames say that they never stalled. So a target must have confirmed a round of heartbeats that
  began after the leader's previous stall. A round after the last stall would cost a round trip of the 25 ms.
- **Returns.** The same comparison refuses a transfer to a node until 5 s after its last repeated stall. The controller and the reconciler did not have to change:
  in a traced run, leaderships returned 5 to 7 s after the fault had ended, and none during it.

### Wrong guess: a long turn is a stall

The first version counted any delay, so that a slow loop would hand over too. A trace on six VMs then showed 166 handovers, nearly all within the 7 s in which the benchmark listed
2,000,000 instances. Only leaders do that work, in turns of 70 to 300 ms, so each target began to stall in its turn. With the check of the thread's CPU time, the same
run had none. The price is that a node with a slow processor, but no pauses, keeps its leaderships.

### Independent stalls on all nodes

A test expected no handover at all, and failed: when the noise begins, the first node to stall twice cannot be told from the only one. Its handover is accepted, and the test
allows one at the onset. Three simulated nodes, each stopped at random for up to 150 ms, in 20 runs of 123 s:

| Stopped share of the time | Handovers in the first 3 s | Later |
|---|---|---|
| 25% | 2 | 0 |
| 9% | 1 | 1 |
| 2.4% | 0 | 1 |

## The handover

During a handover, messages used to wait in their streams' queues. When the leadership ended they failed one by one, and the client resent each source's in windows of
16, 64 and so on. A deposed leader and a candidate also named no leader, so the client tried each replica in turn, the stopped one too. A leader now refuses whole
frames, and the replicas name the target from `TimeoutNow` on. The leader's own stalls no longer count toward the handover's timeout.

In a traced run, all 21 partitions had a serving leader 17 ms after the second stall. The gain of the refusal by itself is not established: the only run without it
at 400,000 messages/s had a p99 of 106 ms before the fault, for a reason that was not traced, and 957 ms during it. At 200,000 messages/s it went from 6.0 to 12.0 ms.

## Results

Each cell is the acknowledgement p99 in ms before and during the fault. Old and new alternated, and every run was verified.

The command at the top, on the 32-core machine. The old build ran only twice, and the new one also wrote a trace of its stalls and handovers.

| New | Old | New | Old | New |
|---|---|---|---|---|
| 9.8, 27.0 | 8.1, 112 | 9.0, 27.3 | 8.8, 113 | 9.1, 25.0 |

**With this fault of 8 s the target is missed, by a factor of 1.4 to 1.5.** Two runs before the check of the CPU time gave 7.4, 13.0 and, traced, 10.4, 29.2. The two unavoidable
stalls delay about 0.9% of the messages, so p99 is close to the p99.9 of all others. Only a handover after a single pause would avoid that. The default duration has a
fault of 20 s, and with that all six runs below met the target.

Three 8-core VMs, each with a whole cluster, and a fault of 20 s: `pawl bench --keys 100000 --rate 50000 --warm-up 25s --duration 60s --fault slow-replica --set memory-mib=4000`.
These runs precede the check of the CPU time.

| VM | New | Old | New | Old |
|---|---|---|---|---|
| 1 | 17.1, 20.1 | 15.3, 115 | 12.2, 14.8 | 11.9, 117 |
| 2 | 19.2, 34.4 | 22.8, 121 | 18.9, 23.2 | 16.2, 116 |
| 3 | 20.9, 31.8 | 16.3, 116 | 12.7, 19.3 | 10.4, 113 |

The longest stall fell from 298 to 389 ms to 123 to 196 ms. `pawl verify simulate` found no violation in 6,000 seeds before that check, and 6,000 after it.
