# A forward jump of all clocks needs an operator

## Problem

Nodes followed a forward jump once it had lasted for 10 minutes, or after any one restart (known/08). Recorded time never decreases, so a wrong jump fired every timer and stayed.
[The last round](bugs/known-08.md) showed that no node can tell a wrong jump from a correction. But ignoring a right jump can be undone, and following a wrong one cannot. So the node ignores it, the status says so, and `cluster accept-time` is the second source of time.

## What could still leak a jump

| Path | Answer |
|---|---|
| A restarted process trusts the wall clock | `clock-anchor` has the offset from the monotonic clock, with the boot id. It needs no sync, since a reboot voids it |
| A rebooted node starts with the wrong time | It asks up to six nodes for their clocks, and takes the time of one that ignores the same jump (`ClockService`) |
| Its first frames confirm the jump to its peers ([engine3/03](bugs/engine3-03.md)) | A provisional or outvoted peer confirms nothing; see below |
| Most machines reboot together | Inherent: nothing remembers the time, and a real outage looks the same |

| How a rebooted node takes its peers' time | Verdict |
|---|---|
| The lowest time in any frame | One machine that starts in 1970 would drag a new cluster there |
| It does not, and is outvoted | Rolling reboots would make the wrong time a majority |
| A new field in frames | Needs cluster version 4, for a value that is read once per boot |
| Two appended fields in `NodeStatus` | Chosen. The peer's raw clock must agree with the local one, so a slow peer changes nothing |

`accept-time` goes only to nodes that report a jump, so a node of 0.2.0 never sees the new request. Such a node still follows a jump by its own rule, and states no time, so it confirms nothing.
The request does not carry the operator's own time, because that machine may have the same wrong time server.

A backward jump is still followed at once, and its correction within 10 minutes is no forward jump.

## One reboot still confirmed a jump

An independent, model-run test rebooted one of three machines with a wrong time, and let the other clocks jump 10 s later. The rebooted node had found no peer that ignored a jump, ended its provisional time although both disagreed with it,
and then confirmed their jump with its frames. The 15 s had assumed that the jump comes before the reboot.

| Rule for following a jump | Verdict |
|---|---|
| Any peer's frames, as before | Frames do not say whether their time is provisional, and only leaders and their followers exchange them |
| A majority has the time | A paused node beside a dead one would stop the cluster until an operator came |
| The peers that have it are at least as many as the nodes that share the local time; provisional nodes count for neither | Chosen. Two nodes that agree outvote a third, and nodes that are behind by different amounts do not |

`ClockService` now polls while the time is provisional or a jump is ignored, and `Clock.onPeerTime` is gone. A time stays provisional until most polled nodes have it, with no timeout.
Six new cases of `ClockJumpTest` failed before. The four tests of `onPeerTime` in `JumpFilteringClockTest` moved there with the same values, and `PeersTest` went with the method.
A first version let a provisional node take another provisional node's time, so that two machines that booted behind by different amounts outvoted the right one.
If two of three machines boot behind by the same amount, their correction now needs `accept-time`: it cannot be told from the case above. The cluster serves meanwhile.

## Tests

The simulator had never run the filter. Now 30% of its seeds do, and there a jump of all clocks excuses no error in `RECORDED_TIME`. With the old rule planted, 250 seeds found nothing: a jump lasts seconds, and rarely overlaps a skip of time.
Once 30% of those jumps last for over ten minutes, 11 of seeds 1 to 150 fail, first 4, 7 and 27, and none of 200 without the plant.
`ClockJumpTest` has the acceptance, reboots in turn, and a node that missed the command. On three real nodes under libfaketime, a jump of a day survived a restart of all and the loss of two anchors in turn, and was followed after the command and after the HTTP call.

## Cost

A cluster whose virtual machines were all paused stays behind, and is not healthy, until someone runs the command. One node's correction takes 15 s instead of one frame.
