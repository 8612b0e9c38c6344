# Restart markers expire, and overrides wait for that

## Problem

A [proven restart](proven-restarts.md) is confirmed by a voter that still knows the replica's lineage. A recovery elsewhere makes every voter forget it, except one that an override skips. That left two losses:

1. **stale-marker.** C is cut off. B moves to another machine, and commits with A after `proceed-without C`. B returns to its first disk and marker, and C confirms it. On three real processes, 1 of 21 acknowledged messages was left.
2. **Nodes that were given up.** A and B are stopped, and C continues after `--accept-data-loss`. A and B restart without reaching C, confirm each other, and acknowledge messages that are later dropped. The docs only warned of this.

Release 0.2.0 waits in both cases.

## No rule without a clock or a machine's identity can work

Take three replicas, and assume that nodes learn only from their disks, their markers and messages.

- **Run X.** At time t, B's process ends and A dies. B restarts on its machine at t + d. B and C must commit: that is what a proven restart is for.
- **Run R.** At t, B's machine reboots and C dies. The operator skips C. A and B must commit, by some time t + w: that is what the override is for.
- **Run Y.** At t, B's process ends, and C is cut off. B starts on a second machine with a copy of its disk, and the operator skips C. B stops there after t + w, and starts on its first machine at t + d, where it reaches C and not A.

Until t + w, A and the second B cannot tell Y from R, so they commit. No process runs on the first machine between t and t + d, and C receives nothing, so the first B and C cannot tell Y from X, and they commit too.
Only B has lost data, which is within the fault bound. Y exists whenever d > w. So a safe design either refuses X for every d above the time that an override takes, or lets a node tell R from Y, which is a reboot from a move.
The second loss has the same proof, with A and B as the pair that restarts, and there no machine changes at all.

## Options

| Option | Verdict |
|---|---|
| Delete proven restarts | Safe without any clock. A crash beside a dead node would again need an operator, which is far more common than either loss |
| Refuse an override, unless the operator declares the earlier machine wiped, when a recovering node is not on its earlier machine | Needs no clock, and keeps X for any d. But nothing identifies a machine: a virtual machine made from a disk's snapshot has the same `/etc/machine-id`, containers have none or share one, and an empty disk names no earlier machine. Failing open leaves the loss where disks are copied; failing closed asks for the declaration after every power loss, so it becomes a habit. It does not touch the second loss |
| Store overrides in the catalog, and check proofs against it | With three nodes, the catalog is the group in question |
| Never let restarted replicas alone confirm one another | Removes only the second loss, and two crashes beside a dead node wait again |
| Expire markers, but skip the wait if the disk's last start used this boot and runtime directory | Helps no real reboot, and an old or empty disk misleads it |
| Count the second wait from the stopped nodes' last frame | They may have been cut off for long, and stopped just now |
| **Expire markers after 30 s, and let overrides wait 32 s** | Chosen: it makes d ≤ 30 s < w |

30 s is the time after which a small cluster demotes a silent node, so a longer outage usually needs no proof. A higher value would delay every such override by as much.

## The rules

- Each loop renews the marker once a second, by `/proc/uptime`, which counts suspensions and no step of the wall clock. A start after the expiry begins a new continuity, so a second restart cannot revive the lineage. An expired marker still exposes an old disk.
- A host uses an override that skips a node only once its process is 32 s old. A recovering voter counts only with the override, and a node runs as one process at a time, so each marker that it has left elsewhere has expired.
- If several nodes are skipped, those that are given up must have been so for 32 s, all but one: a proof needs two. The first version waited for all, and an operator who named them one at a time then outlasted the first command's 60 s.
- Both rules only withhold something: an expired proof becomes a poll, and an override still ends 60 s after its command. So no run that was safe depends on a clock now. With a frozen clock, the earlier behavior remains, and two tests keep that case.
- The command returns once the override has taken effect. The first version returned at once; three tests then started a named node during the wait, as a script would, and had to repeat the command.

## Cost and limits

- A process that is down for over 30 s beside a dead voter waits for a plain `proceed-without`, as in 0.2.0.
- An override after a reboot waits until the node has run for 32 s. The loss of two nodes that are down takes 32 s longer to accept. Three tests of the command take that much longer too.
- Nodes that are given up and restart during the wait, without reaching a survivor, are like nodes that were never stopped. By the proof above, no rule can refuse them.
- A virtual machine that is frozen within 30 s of its process's end, and whose kernel does not notice, keeps its marker. Frozen a moment earlier, it would keep its running process, which no release survives.
- About 270 lines of product code are added, and none of a mechanism is deleted.

## Tests

The model of the replication rules got one override per run, plain or with two nodes given up, in which the wait is the deletion of the markers concerned. It has the first design's lineages, three nodes and no takeovers.

| Bounds | Without the wait | With it |
|---|---|---|
| One term per epoch, two restarts | The first loss | Holds in 2.1 million states |
| Two terms per epoch, one restart | The second loss | Holds in 19.9 million states |
| Two terms per epoch, two restarts | The first loss in 10 steps, and the second in 6 | Did not finish, at over 8 GiB |
| Three terms per epoch, six restarts, delayed messages | Not run | Holds in 500,000 random walks |

With the wait disabled, three tests of `ProvenRestartTest` fail, and seeds 7, 27 and 35 of the simulator's first 60 violated `P3_SINGLE_HISTORY` in the new `StaleMarkerProbe`. With it, the first 200 seeds hold.
Runs in which the operator overrides during the faults have a shorter lifetime, since no process would otherwise be old enough. Only the scripted test and the model have the second loss.

On three real processes, with a second `runtime-directory` as the other machine, all 21 messages are now kept.
The scripted tests' helpers now run until an override takes effect, as the command does.
