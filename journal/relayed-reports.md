# A node reports through its peers

## Problem

The status and the controller judged a node by one connection. With only the link to the catalog's leader cut, a live node was shown as down, its partitions as leaderless, and its replicas were moved.

## Options

| Option | Result |
|---|---|
| Each node reports whom it hears, and the controller counts | Says that the node is up, but the controller and the status still lack its report. Not built |
| **Other nodes relay its report** | Chosen. The status asks for a silent node through relays too. It needs cluster version 4 |

## Cost and tests

About 200 lines of product code. `DoubleFaultTest.nodeThatOnlyTheCatalogsLeaderCannotHearIsUpAndKeepsItsReplicas` cuts that link in one direction and in both.
`nodeThatOnlyOnePeerHearsIsDownAndIsReplaced` shows that a single link does not keep a node up.
