# Checking that every administrative answer is true

## Problem

The simulator sent each administrative request once, from its own client, and checked only that removals disturbed no other stream. A delayed `stream remove` that hit a
namesake, a removal that was not in force, and lost quota changes all passed 20,000 seeds.

## Design

**The real retry logic.** The first plan ran the blocking `Admin` class on a thread that hands control to and from the simulation. Once change ids had moved every retry decision
into `Call`, that was unnecessary: `Call` got an interface for the network, timers and randomness, and the simulator implements it.

**Delays and duplicates.** 15% of attempts are reported to the client as a closed connection, and reach the current leader up to 6 s later. 20% of answered attempts arrive again.
An attempt that got a refusal such as `NOT_LEADER` is not duplicated: the client rightly concludes that this copy had no effect, and TCP delivers no second one.

**The model** is a tree of paths for one tenant, and the checker is Wing and Gong's search. Calls that report no effect are left out of the history, so any effect of theirs
contradicts a later answer. Plain linearizability lets a call of unknown outcome apply at any later time, and so accepts a hit on a namesake; the checker forbids it to touch an
object that was created after its client returned. Ids and a rollback's binary are unbound until an answer shows them.

**In force** is not a property of the catalog's history, since a change of unknown outcome may be visible in the catalog and not yet at a partition. So after each successful
removal, a probe uses the object at every partition of every node, and any reply is a violation.

## Planted bugs

| Removed | Seeds that fail |
|---|---|
| Deduplication by change id | 53 of 80 |
| Waiting until a change is in force | 10 of 80 |
| Keeping the quotas that a request does not name | 15 of 80 |
| The check for namesakes | 1 of 300 |
