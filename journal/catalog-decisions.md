# A destructive change of the catalog takes two entries

## The problem

After an accepted loss, the surviving log can end with entries that a lost leader had overwritten. If one is a removal, committing it deletes states that were acknowledged later ([loss6/02](bugs/loss6-02.md)); if it is a deploy,
two binaries share a version number ([C6](bugs/C6.md)). Release 0.2.0 had a deposed leader drop such entries, which failed if it crashed first, or if the survivor was a follower that had copied them.
We had concluded that no fix exists, because the survivor's disk is the same whether or not the entry committed. That is true only while a change is one entry.

## Options

| Option | Why not, or why |
|---|---|
| Store the commit index, and drop what follows it | A sync after every commit, and it drops answered changes whose commit was not stored yet |
| A decision row per kind of command, which reserves the version number and names the target | Every command, and the collector of versions and the rollouts' monitor, would need a second half that a new leader can run |
| Apply at once, and publish to the partitions only after a confirming entry | The cancellation must undo a catalog that may already be flushed |
| The decision holds the whole transaction, and the effect is an empty entry that applies the oldest decision | Chosen. It is in `CatalogWriter`, so no command knows of it, and a later kind of destructive row needs one line |

The leader's commands see the catalog with its decisions, so whatever follows a decision builds on it, and is logged as a decision too. Actions at the commit gate wait for the effect before them.
Decisions do not wait for one another, so a round of many deploys costs one more commit, not one each.

The design had every override cancel. But a plain override loses nothing, and its cancellation could contradict an effect that only the absent leader has logged. So it completes the decisions, unless the leader has not received the override and cannot tell.
The first transaction of an epoch is never a decision: it deletes only what a committed copy has deleted.

## What remains

A node whose data one accepted loss gave up can be the only survivor of a later one. Its effect then proves a commit in a history that the first loss cancelled. That is the sibling of [incarnations](incarnations.md), and is refused as such only where ids collide.
Below cluster version 4, a removal is still one entry after a confirmation of the leader.

## Cost

One more commit for a removal, a deploy or a rollback, and an entry of a few bytes. If a flush falls between the two, the transaction is stored twice.
254 lines added and 43 deleted in the catalog; 18 added and 96 deleted in replication, which no longer knows what is destructive.

## Tests

With every transaction as one entry, these failed:

- `DecisionsTest` draws 100 sequences of changes and commits, and lets every prefix of the log survive. It failed at the second entry of seed 0. Its destructive change is the collector's, which no request confirms. It also checks that no answered change is dropped behind
  such an entry, which was suspected of 0.2.0, whose dropping began at the first destructive entry.
- `DataLossTest.acceptedLossAppliesNoRemovalThatTheLostSuccessorDidNotApply` cuts the leader off at 17 moments of a removal, with a crash or a step-down, and with the leader or a follower as the survivor. All four cases failed.
- `unreplicatedDeployOfACrashedLeaderDoesNotTakeAConfirmedVersionNumber`, unchanged.

The simulator's default mix completes decisions across failovers. Its losses are too coarse to fall between a decision and its effect, which is why those tests sweep the moment.
