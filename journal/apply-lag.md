# Bounding the followers' lag in applying

## Problem

A follower acknowledges from its WAL, so nothing tied a leader to the rate at which followers apply. With state beyond the cache they were a fifth slower, and a failover after 100 s stalled for 18.6 s ([capacity/06](bugs/capacity-06.md)).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Faster followers, by concurrent loads | Moves the limit, and bounds nothing: memory, CPUs and disks differ between nodes |
| Pause at a count of unapplied entries, which followers already report | An entry takes a microsecond or half a second |
| Pause at the age of the oldest unapplied entry | A leader that is ten times as fast adds ten times that age in work |
| **The follower estimates its time, from its unapplied bytes and recent rate** | Chosen (`ApplyBacklog`). Its report needs cluster version 6 |

- Only the follower with the least lag counts, so one slow follower gates nothing. If the other wins an election, it hands over.
- Above 0.5 s, the leader may append half of what that follower applies. A full stop would turn a backlog of minutes, as after a restart, into an outage.
- A backlog of under 0.5 s is not reported, so a follower that keeps up sends nothing more.
- A handover's target may lag by 0.5 s too. It had to be within 32 entries, which a saturated follower may never be.

## Results

Three nodes and the client on 4 shared CPUs, with reads of 1 ms, at saturation. One run each.

| Load | Messages/s at the end | After the leader's kill |
|---|---|---|
| One slice, 100,000 keys, 100 s, before (the finder's run) | About 3,500 | No acknowledgement for 18.6 s |
| The same, after | 3,100 to 3,400 | 1.0 s |
| 24 slices, 200,000 keys with about ten times the cache of 16 MiB, 200 s, after | 2,700 | The highest latency rose from 1.9 to 2.2 s |

The cost is the part of the rate that no follower sustained, here up to a tenth; the two runs were not alternated. [`fleet` and `zipf`](degraded-nodes.md#cost) show none. A comparison on `cold` timed out for both builds, and a run of ten minutes was not made.

## Left

The slower follower's lag still has no bound. In the last run, the nodes' highest were 220, 2.2 and 1.1 s. A failover that has only that follower to choose waits for it. Gating on it would let one slow node slow every partition.
