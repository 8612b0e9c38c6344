# The cluster version

## The problem

Records can gain fields, but an older node cannot skip a new kind of message, entry or row, and must not ignore a field such as a membership's demoted replicas. So every such change needed a full stop.

## Options

| Option | Verdict |
|---|---|
| Negotiate a version for each connection | Entries are stored and passed on, so the sender's peer is not their only reader |
| The operator raises the version | Safe, but clusters stay on old versions unnoticed |
| **The controller raises it once every node reports support** | Chosen. `max-cluster-version` gives the operator's variant to those who want a way back |

A node that is down counts as supporting nothing, since it may return with any release. A new cluster starts at the lowest version of its nodes: if it started at 1, a node that died in the first second would have held it there.

A node could report support, and be downgraded before the raise commits. It then exits when it reads that catalog, like any other that is too old.

## Testing

No earlier release speaks this protocol, so `RollingUpgradeTest` stands in for one with `max-cluster-version=1`, which turns off demotion and disk marks. It shows that the gate, the raise and the refusal work under load. It cannot show that a
later release gates all that it should; that needs a test against this release's binaries.
