# A power loss with a machine missing

## The problem

On six machines, a power loss after which one did not return stopped all 240 partitions, although half had no replica on it. `cluster status` named 121 groups, and
`proceed-without` accepted a week-old disk without a word.

## Six voters

Every partition waits for a current catalog, and the catalog waited for each of its five voters, and for every node with a replica.

| Option | Verdict |
|---|---|
| Five voters that restart with four | Tolerates one lost disk, instead of two |
| Seven voters that restart with six | Also tolerates two, but needs seven nodes |
| **Six voters, which commit on four and restart with five** | Chosen: 4 + 5 - 6 = 3 copies in any restart quorum |

That alone was not enough: the check against [obsolete memberships](obsolete-memberships.md) still waited for the missing node. It now omits one node, if at least five voters have answered, after 2 s.
An obsolete cluster can therefore form from all but one node of an earlier one. The cluster epoch limits what that costs.

A model-run review found that zones of 3, 2 and 1 nodes had five voters that survived any zone, and now had six that did not. The sixth voter is therefore left out if it would be the third in its zone.

## Old disks

The design was for peers to store each node's WAL id, incarnation and durable position. We built one number instead, because that triple has two flaws. A restored disk that runs for a while, or restarts a few times,
overtakes the stored position and incarnation without having recovered anything. And storing a peer's position advances one's own, so an idle cluster would write for ever.

A mark rises only when a replica's log has grown, and only in a boot in which every replica has been normal. A disk that has recovered must then exceed what its witnesses hold, even with a clock that was set back, so a witness answers a
low mark with its own. An empty disk needs no id: its mark is 0, and its replicas are flagged.

The witnesses are the next three nodes by id. The catalog's voters would each need a connection from every node.

A new simulator check, that no intact disk is ever reported as old, found two faults. In 8 of 500 seeds, a node recovered and raised its mark between its own answer to the status poll and its witness's; a mark now names the boot that raised it.
In 1 of 600, a removed node deleted its own mark.

## The cluster epoch

The epoch is the version at which the catalog's voters last settled. The catalog's version itself would not do, since an obsolete cluster advances its own.

| Option | Verdict |
|---|---|
| The client refuses a node with a lower epoch | Protects only that client, and new clients keep writing to the obsolete cluster |
| A node that hears of a higher epoch exits | A lagging node of the current cluster cannot be told from an obsolete one at once |
| **It refuses clients until its catalog reaches that epoch, and tells its peers** | Chosen. It needs no verdict: a current node is behind for milliseconds |

Any tenant could then stop a cluster by claiming a high epoch, so nodes sign it. An obsolete cluster whose `cluster-secret` has since been rotated cannot check the signature, and is not fenced. A client learns an epoch only when it opens a connection.
A current node that hears of an epoch, and can then fetch the catalog from no peer, refuses clients but keeps its leaderships. That needs a change of voters, and then an outage of every node that knows of it, within the delay of a fetch.

## On six machines

Six 4-core VMs in three zones with TLS, and `pawl bench --keys 500000 --rate 100000`; one run each. Both verified every state and output, and refused nothing.

| Scenario | Partitions that waited for the operator, of 240 | Longest stall |
|---|---|---|
| One machine is destroyed; 10 s later, another node is killed and restarted | 0; before, 59. The 60 on both nodes resumed about 9 s after the kill | 10.0 s |
| All lose power, and five restart 2 s later | 120, as `cluster status` said; before, 240. The others had leaders within 15 s of the power loss | 30.8 s, with `proceed-without` given after 23 s. It took 4 s, because it waits twice for the missing node |

While the restarted node of the first scenario is down, the status already names `--accept-data-loss`, as one way out. It cannot know that the node is about to return.
