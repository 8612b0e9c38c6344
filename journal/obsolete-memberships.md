# Obsolete memberships

## Problem

One simulator seed in 20,000 removed three nodes, left them running, and restored each to an old disk. They polled one another, elected unanimously
and committed under a membership of long ago. The term poll asks only the voters of the membership in question, so it cannot notice that all of them
are former voters. The first reaction was to narrow the simulator's fault bound and warn operators; a model-run review judged that less strict.

Scripting it showed that the bug was wider than removed nodes. Three members that a partition had been moved away from did the same, and so did one
node alone, if its disk was from the time when the cluster had only that node.

## What an old disk cannot fake

| Option | Verdict |
|---|---|
| A removed node writes a tombstone, or deletes its data | The restore undoes it. Kept only as a second line: a node stores what peers tell it |
| A lease on the wall clock | A long power loss would need an operator, and safety would rest on clocks |
| Clients carry the newest routing revision | A new client has none |
| An operator confirms every full restart | Safe in all cases, but no cluster would come back from a power loss by itself |
| A majority of the listed nodes confirms | Removed nodes can be that majority |
| Every listed node confirms | A node that died and was replaced a month ago would block each full restart |
| **An answer, after this boot, from a replica that is normal or from outside the group** | Chosen |

A poll needs nothing more while the recovering voters are a minority of each half: any majority that replaced the membership then includes a normal
voter. So a single restart and a rolling restart cost what they did. Otherwise:

- **A partition** waits until its node's catalog is current, and refuses a membership that is older than the last settled one and has other voters.
  The version alone does not do: a move settles before the group logs the new version.
- **The catalog** has nothing above it. Its voters ask every node that has a replica of any group, and take that list from the newest answer. Without
  the last rule, one old disk makes a full restart wait for nodes that were removed long ago.
- **Nodes that the old disks never knew** must speak first. The catalog's leader sends a notice to up to 8 removed nodes every 250 ms, and a voter
  listens for one election timeout before it confirms.

## What remains

If every node that had a replica at some moment returns with its disk of that moment, and no later node reaches any of them within a second, their
state and their inputs are exactly those after a power loss at that moment. No rule can wait in one case and restart in the other. It needs a cluster
that has since replaced all of those nodes, or that had only one. If a single listed node knows better, they wait, however long it is unreachable.

## Cost

A full restart takes up to one election timeout longer after the last catalog voter starts, and partitions elect after the catalog, not beside it.
One missing node that has a replica now stops the whole cluster until it returns or the operator overrides; before, it stopped its own partitions.
That was accepted because a producer's keys span all partitions, so the operator had to act anyway.

## Evidence

Five of the seven scripts in `ObsoleteMembershipTest` fail without the confirmation; the other two guard against waiting for too many nodes. One
simulator seed in twenty now replaces three nodes and restores their first disks at once, under other faults. Without the confirmation, 11 of seeds
1 to 200 fail.
