# Replicas that have lost data, and history epochs

## The problem

Release 0.1.0 promised safety while at most a minority of a group had lost data, and did nothing visible beyond that bound. On three real processes we stopped node 3, sent more messages, stopped nodes 1 and 2,
flipped one bit in each `MANIFEST`, and started all three. A counter that had been acknowledged at 285 read 36. The status was healthy, and both `damaged-1/` directories were gone within seconds.
The two empty replicas knew that they were empty, and still elected the stale third.

Two more faults followed from any override that really lost data. The group reused log indexes, and so output sequences, generations, catalog revisions and ids. And since an override added 2^20 to the term, the leader took any
divergence at a term above 2^20 for the override's doing, for ever.

## Options for the wait

| Option | Result |
|---|---|
| Flag empty replicas, and check the flags in elections | A model checker found a counterexample in 44,933 states. A paused leader wakes beside two emptied followers and makes them normal, with no election |
| Also check them in term polls, over all voters together | Fails in 179,309 states under a joint membership: the flagged voters were a majority of one half only |
| Do not flag a replica that joins | Fails in random walk 87,266: a new voter that loses its disk looks as if it were still joining |
| Flag every replica that opens empty, and check each half in polls and elections | Holds in 15.5 million states. Chosen |

Each counterexample is a test in `DataLossTest`.

Our first reading of "unless its group has never started" was to clear the flag when the catalog lists a partition as new. The catalog learns of a start up to a second later, and may lose that knowledge. So the flag is cleared only by a poll in
which every voter is empty and has been told that the group is new.

Flagging joiners has a price that the model, which checks no such progress, did not show. The leader promoted a learner that had the log but had not finished its poll. One lost disk then left two flagged voters of three, and the group waited
for an operator (1 of 4,000 seeds of the existing simulation). We first waited for the learner only while every voter answered, which left that seed failing. Now a leaving voter that is down is removed first, and the learner is promoted once it is normal.
The exception is a change that would pass from five voters to three: there we prefer a possible wait to tolerating one lost disk fewer.

## Options for the epoch

| Option | Why not, or why |
|---|---|
| The surviving log's epoch plus 1 | Two losses with the same survivor get the same epoch |
| A counter in the catalog | The catalog is a group that can lose its own suffix |
| A counter on every node | Lost if every node that stored it loses its disk, which is just the case at hand |
| The wall clock alone | A clock that was set back reuses an epoch |
| The higher of the two last | Needs both to fail. Chosen |

The epoch is the upper half of the term. That needs no new entry type and no new field in any message, and it replaces the 2^20 increment, under which two overrides from one surviving log could elect two leaders in one term.

A plain `proceed-without` starts an epoch too, since an old disk carries no flag and the command may lose data without anyone knowing. We first let each command add a fixed step to the last epoch. Repeated commands then ran ahead of the clock, which
voids the clock's protection. A command now waits for the next second.

## What else had to change

- **The override is bound to processes.** It stays in force for 60 s, because partitions on an emptied node open only after the catalog has recovered. Within that time a second loss could have used the same epoch. So votes and poll answers carry the override's epoch, which a restarted process lacks.
- **A deposed leader's uncommitted tail.** The stale leader goes on accepting messages while it cannot commit. Committing those after the override would publish them under sequences that the lost successor had used. The leader now drops that tail,
  and refuses its vote to a follower that has copied it. A leader that crashed cannot know where its tail began, so the engine also skips 2^20 sequences at the start of each term.
- **Ids have 31 bits**, and cannot hold an epoch. Asking every partition for its highest id would block the catalog on partitions that wait themselves. So ids skip to a floor, 2^20 above both the highest that any running node knows and the epoch. If every node that stored the last floor has lost its disk, two floors differ only by the seconds between them.
- **The catalog's learners** may have acted on entries that no surviving voter holds. So an election that gives up catalog entries needs every running node's consent, and a learner can win it.
- **Lost moves.** A catalog that has lost a move would have deleted the only replicas, and would be ignored by the group's newer membership. The first transaction of an epoch issues every assignment again. Until that has settled, nodes keep their replicas, and open one when a peer asks for their vote. We found the last part only when a test stayed blocked with every node up.
- **Partitions that the surviving catalog lists as new.** In 13 of the first 1,000 seeds of the whole-cluster simulation, all three replicas of such a partition were emptied, and started again in epoch 0. After an accepted loss, the catalog now treats every partition as started.
- **Version numbers** skip only after an accepted loss. Skipping after every override would have shown users a version above 30,000 after a routine restart that lost nothing.
- **Three more failures in 3,000 seeds.** A partition lost all its replicas before the catalog had recorded its start, so readiness now includes that record. An obsolete replica, kept for the sake of lost moves, could neither lead nor let the
  others start again. And the status was silent when every voter of the catalog was emptied during a change of its voters.
- **A survivor that does not know the other.** Node 3 was down while node 4 replaced it, and nodes 1 and 2 were then emptied. Sent to node 3, the command never reached node 4, and had no effect. While the catalog has no leader, an emptied node now passes on the
  nodes that its inviters list.

## Checks

We removed 24 rules one at a time, from the flag itself to the keeping of replicas after a lost move. Each removal failed a scripted test.

We had judged it too unlikely to matter that a crashed leader of the catalog keeps an unreplicated transaction whose id its lost successor also issued. Seed 589 of 4,000 then served one stream's output under another stream's name.
Every term of the catalog now skips 1,024 ids. Dropping everything after the leader's last flush would also have worked for three voters, but would lose acknowledged changes that the survivor holds.

In 2 of the next 5,000 seeds, the printed command had no effect. The only voter with data had a superseded membership, and so never campaigned, and a learner campaigned only to overrule another candidate or if every voter was empty.
A learner now campaigns once an accepted loss has produced no leader for two election timeouts.

A model-run review found three more faults that the simulations had not reached.

- **Divergence was judged by index.** A crashed leader's unreplicated entries can reach past the index that a returning node had committed. The leader then stopped its own node, although the override had given that entry up. It now compares the term first.
- **`damaged-N/` was deleted on a node that was down during the override**, since only running nodes stored it. Before it deletes that directory, a node now asks the catalog's voters which nodes were given up.
- **A plain override revived an accepted loss** of the last 60 s for a replica that had been deleted in between. An accepted loss no longer applies to a replica that is deleted after it, whatever overrides follow.

## A late `proceed-without`

The command works while the catalog has no leader, so no group can remember a change id for it. A copy that waited in a paused node's socket would have accepted a second
loss that the operator never saw. Binding it to the highest history epoch does not help, because the paused node missed that epoch and the others lost it. The node now
drops the request if its client has disconnected by the time that all statuses are in. A proxy that holds the connection open would still deliver one.
