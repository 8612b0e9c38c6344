# A process's restart is proven by a marker in shared memory

## Problem

Every start counted as a return with an old disk, so a restarted replica needed all other voters. A crash beside a dead node stopped partitions that had two intact replicas ([D4](bugs/D4.md)).
Two reproductions on six real processes showed it: a crash 1 s after a death, and two crashes beside a dead node. That note held that no fix exists, since the two runs look alike. They do on disk, but not in the kernel's memory.

## Options

| Option | Result |
|---|---|
| Trust every disk, as Raft does | A node with an old copy of its disk loses acknowledged entries |
| A counter in another directory | It returns with a machine's snapshot |
| A marker in a tmpfs, alone | The node may have run on another machine since, and been rolled back. The model and `ProvenRestartTest` lose an entry |
| The marker, and one confirmation of the replica's lineage by a voter of each half | The first design. It held in a model without moves. With a move on four nodes, random walk 1,397,369 lost an entry: a joining node still had the initial lineage |
| **The marker, and confirmations by a majority of each membership involved** | Chosen. The same model held for 1.5 million walks. It was not searched exhaustively with stale markers |

## What differs from the first design

- Lineages are exchanged only between normal voters. A poll makes the peer forget the poller's, and so do a change of membership, a snapshot and a new history epoch. A replica then falls back to the poll, which is always safe.
- The vote is not stored. A proven replica behaves as if it had voted in its term, which costs at most one term.
- The marker is written with one positional write, and is not mapped. The nonce is the name of a file in the WAL's directory, so the WAL's format is unchanged.
- A start that is not proven gets a new continuity id, which voids every stored lineage at once. That replaces a sync of "recovering" for each replica.
- `ProxyPoll` stays. A machine that reboots beside a node with an expired certificate needs it. It now makes the peers forget the lineage too.
- A replica that the override of a later epoch may have replaced drops its proof. Its vote for a log of an earlier epoch does not count as normal.
- The trust in the node's clock is kept across a proven restart, since the monotonic clock spans it and shows a step ([core2/07](bugs/core2-07.md)). The whole-cluster simulator does not cover this, since each of its processes has a new monotonic origin.

## Cost and limits

One small write to a tmpfs after each sync, and a file of under 200 bytes per node. Each start deletes the markers whose data directory is gone. The change adds about 1,230 lines of product code, and deletes 70.

A reboot has no marker, so it waits as before. Stale markers on a majority, each with its matching old disk, confirm one another; that is outside the failure model, like two old disks.
Nodes that `--accept-data-loss` has given up can confirm one another while they reach no survivor.

## Tests

On six real processes, the two reproductions stall for at most 0.9 s and 2.1 s on a loaded machine, with 67,740 and 82,320 acknowledged messages and no wrong key. `OldDiskTest` runs with and without markers.
The reproduction of a power loss kills processes, so it now passes. A copy that deletes the markers still shows the wait.

Each of these planted bugs fails `ProvenRestartTest`, `RestartMarkerTest` or `MarkerFileTest`:

- The marker alone suffices; a voter of one half confirms; the vote is forgotten.
- A poll or a proxy poll leaves the lineage; a late answer restores it; forgetting it is not durable.
- A new epoch keeps the proof, or the normal vote.
- The position is raised one sync late; the nonce is ignored; a copy shares the marker; the marker survives a reboot.

The simulator tells a kill from a power loss, and has a fault that restores a stale marker with its disk. With proofs disabled, seeds 9, 13, 16 and 23 of the first 30 violated `MAJORITY_COMMITS`.

## Stale markers on one machine

The [loss below](#stale-marker) needed no second machine. A marker is named by its data directory and address, so a node that ran on a copy in another `data-directory` left the first directory's marker valid.
A start now deletes the node's other unlocked markers, before it confirms anything.

| How a marker is recognized as the same node's | Verdict |
|---|---|
| The data directory's id | Used. It finds a copy at any address, but not a start on an empty directory |
| The address | Unrelated clusters in different network namespaces share `/dev/shm` and addresses, and would lose their proofs |
| The network namespace and the address | Used, for the empty directory. Two clusters that take turns on one address lose their proofs, which costs what a reboot does |
| The cluster id and node id | An empty directory has none at its start, so the deletion would need a second step in the join. Not built |

The scan skips the process's own marker, since closing any descriptor of a file releases its POSIX lock. It costs one more read of each marker per start, and about 50 lines.
Without the deletion, the three cases of `MarkerFileTest.returnFromAnotherDataDirectoryIsNotProven` fail.

A start still misses a marker in another `runtime-directory` or of another user, the marker of a copy that is running, and that of another address or network namespace if the start is on an empty directory. Those count as another machine.

## stale-marker

It was later closed by an [expiry of the marker](marker-expiry.md), which also covers the nodes that an accepted loss has given up.

A model-run test lost acknowledged messages on three real processes. Node 3 is cut off. Node 1 starts on another machine from a copy of its disk, and waits for 3, until a plain `proceed-without 3`. Nodes 1 and 2 commit.
Node 1 then returns to its first machine, disk and marker, while 2 is cut off instead of 3. Node 3 never answered the poll, so it still confirms the old lineage. Release 0.2.0 waits there. The model has no overrides.

At that moment, nodes 1 and 3 hold exactly what they would if node 2 had died and node 1 had only crashed, which is the case that the marker exists to serve. So no rule of theirs can refuse it.

| Option | Verdict |
|---|---|
| Distrust a marker whose process ended long ago | Narrows it, by a clock. Not built |
| Refuse a plain override for a node that has changed machines | A node cannot tell that from a reboot, which is what the override is for. The disk could record the machine's id. Not tried |
| Have the override remove the skipped voter for good | It is cut off, and so does not learn that either |

`ProvenRestartTest.staleMarkerIsNotConfirmedByAVoterThatAnOverrideSkipped` was its expected failure.
