# Nodes at other addresses

## Problem

A stopped local cluster was copied, every port in the copy was changed, and both were started. A message sent to the copy moved the original's counter: the copy's nodes served
the catalog's routing table, which names the original's ports, and the two have the same cluster id and secrets.

## Options

| Option | Why not |
|---|---|
| Exit when the addresses differ | A node that was moved on purpose has the old address on its disk too, and could never learn the new one |
| Dial the old peers and ask | That is the contact that must not happen, and the original would have to judge |
| Run as a node without a cluster, until a member dials the new address | Chosen. Nobody dials a copy. The controller already invites every node that does not report, so the invitation only needed a revision of the addresses |

When most nodes have moved there is no catalog leader to register anything. Each node then collects addresses in memory, and uses them only once it has one for every member.
Applying them one at a time was the first idea; after the first command, that node of a copy would have dialed the other two of the original.

The revision of such a change is the next multiple of 2^20, so nodes that had missed single changes agree on it. Routing tables take their addresses from the node's identity
while the catalog's are older, as during a replay.

Not covered: a clone of a machine that keeps the `address` of the original and listens on a wildcard `bind-address`.
