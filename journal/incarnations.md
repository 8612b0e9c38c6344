# Incarnations

## The problem

Ids have 31 bits, so a history epoch starts them at a floor that rises by one per second. If a second loss leaves no trace of the first, the two epochs are siblings, and their ids collide if the first used more than one per second ([C6](bugs/C6.md)).

## Options

| Option | Why not, or why |
|---|---|
| A random floor | A collision stays likely: about 1% for 100,000 ids, if each loss may use 2^24 of the 2^31 |
| A limit on the rate of ids, with a burst | Siblings are symmetric, so their bursts collide |
| Allocate nothing until every partition has reported its highest id | Clients hold ids too, and one partition that is down would block every new tenant |
| Let the ids collide, and refuse whoever holds the sibling's | Chosen, as in the design |

The catalog lists its incarnations, each with a random id, its parent's epoch and its floor. Only three things hold ids.

- **Clients.** The handshake's reply has the list. A client accepts one that extends or precedes its own, so the request needed no new field, and a node that is behind needs no special case. A node closes a connection at its first request under a new list.
  The HTTP gateway replaces its own client. Clients of 0.2.0 ignore the list.
- **Change ids** name a catalog version, and so an epoch. One that lies between an incarnation's parent and itself has expired.
- **Nodes** that were down during the second loss hold partitions with the sibling's streams. The design refused them all, but that would discard intact partitions even where no id collides, which works today. So a node stores the highest id that
  its partitions may have used, apart from the catalog, which a snapshot replaces. It stops only if a sibling's floor is below that.

The design also put the incarnation into cursors. That was not needed: a partition that lost the sibling's entries refuses its sequences, and in any other the cursor precedes every output of the new stream.

## Cost

About 30 bytes in the catalog and in each handshake per override, of which the ids permit about 2,000. After the first override, a node writes its small record of overrides whenever ids are allocated. Clients reconnect once per override.

## Tests

`DataLossTest.incarnationThatMayReuseIdsRefusesThoseOfItsSibling` replaces the expected failure that required distinct ids. It requires that the ids do collide, and that the change id and the node are refused, also at that node's next start;
it failed without the node's check. `nodeOfASiblingIncarnationRejoinsIfNoneOfItsIdsIsReused`, `ClusterBindingTest` and `ClientConnectionTest` have the rest.
The simulator does not produce siblings, since its survivor has always stored the last epoch.

## A suspicion that did not hold

A Kafka source can crash when its last commit still has `ANY_HISTORY_ID`, so that a later restore seems to change nothing for it. But such a commit precedes the first send, so its offset precedes every record that the restore can have lost.
`RestoredSourceTest.commitFromBeforeTheFirstSendHidesNoLossOfARestore` passed unchanged: each record applies once, or an error names the offsets that Kafka has dropped.
