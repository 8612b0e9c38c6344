# Design review and the format fixture

A model that had not seen the code followed one message from the client's `Sender` to its acknowledgement, one failover from suspicion to the first
acknowledgement, and the start-up checks of stored data. The rest of the tree was only scanned: for file length, repeated lines, members that
nothing calls, and vocabulary. Most of `control`, the sandbox, the HTTP API and the connectors were not read.

Neither walk goes back and forth between layers. A message crosses threads at the loop's queue, the WAL's writer and the network threads, and a
failover does not involve the catalog. [Architecture](../docs/architecture.md) now has both walks.

## Defects

| Finding | Change |
|---|---|
| The data directory had no version. A newer release that renamed the manifest or moved a header's checksum would look damaged to this one, which would move the data aside and, after a rebuild from peers, delete it | `data/format-N` is checked before anything else is read. The version is in the name, so a flipped bit cannot stop a node that could rebuild itself |
| The node's identity was decoded before its version was checked, so a newer layout gave a decoding error | The version is read first. The stored bytes are the same |
| Seven version checks had seven messages. Four threw `MalformedDataException`, which the engine and the node catch as bad input | `FormatVersions` has one message, and throws an exception that those handlers do not catch |
| A `NodeServer` whose constructor failed kept its threads and its directory's lock | It closes them. Only a test could see this, since a real node exits |

## Structure

| Finding | Change |
|---|---|
| `ControlLoop` (408 lines) also authorized and routed node requests | `NodeRequestRouter` |
| `Admin` (412 lines) also paged through partitions | `Listings` |
| `FileOperations` mixed portable helpers with native calls, so `LocalCluster` had its own copy of `deleteRecursively` | `Preallocation` has the native calls, and the copy is gone |
| `Membership.isMember` had no caller. Only tests called `NodeStorage.getPendingFsyncNanos` and the unversioned `setTargetMembership` | Deleted |
| Request handlers were named `get`, `list`, `open` and so on; some names and comments used everyday words, or spoke of compaction | Renamed and reworded |

## Left as it is

| Finding | Reason |
|---|---|
| `DispatchLoop` has 753 lines, and repeats its cases for each value type | It is one opcode switch on the per-message path |
| `Group` has about 400 lines | It owns the term and the role, and routes events. A split would separate the transitions from the state that they change |
| `replication` and `engine` each have a `Leader` and a `Scheduler`, and `Group`'s parts call back into it | Each name is right in its package. The parts share one term and one log on one thread |
| Under heavy load, callers take turns with `Sender`'s thread at transmitting | It is the hardest part of the walk to follow, but it is a tuned path, and its class comment gives the reason |
| `Intake` reads a frame twice | The first pass refuses a malformed or misrouted frame before any message has an effect |
| `Engine.onClientFrame` answers any `MalformedDataException` as a malformed frame, even one from applying the leader's own record | Only a bug could raise that, and narrowing the handler changes the tuned path |
| `Applier` skips an entry of an unknown type | Only a newer release could write one, and peers check each other's protocol version |
| `NodeConfig` and `ControlConfig` both have the default of 25 s for replacing a node | `server.config` must not depend on `control` |
| Only tests call `StorageConfig`'s `with` methods, `getQuarantineDirectory` and `Interpreter.getResult` | Removing them would move the same code into the tests |
| The scan for repeated lines found 319 pairs | The 25 largest are opcode cases, option declarations, field assignments and test set-up |

## The fixture

It is one node with two partitions, 19 KB compressed. Two things made it hard to open anywhere:

- Ephemeral marks and idempotency keys expire after 10 minutes, and timers fire. So `NodeServer` takes a `Clock`, and the test sets the time.
- The catalog holds the node's address, which never changes. The node advertises a fixed name, and a proxy in the test replaces it in replies.

It has no membership change, snapshot in progress or range tombstone from a dropped module, so it does not pin those layouts.

## Review of the changes from `3c5ed71` to `3093b7a`

A model that had written none of them read the changes to the nodes and the command line, but not those to the benchmarks. It found nothing that loses data or gives
a wrong answer. [The audit's journal](audit.md#promises-added-between-3c5ed71-and-3093b7a) has the new promises and the changed tests.

| Finding | Change |
|---|---|
| **A membership change could hang in an idle group.** `MembershipChange` cached whether its last turn had found work, and it takes no turn during a handover. If a target arrived then and the handover timed out, the group became idle with the move or drain undone, until something else activated it | `isFinished` is computed from the log and the target. `IdleGroupTest` has the regression test |
| **Native memory grew with thread turnover.** Each thread that wrote a run owned a buffer, now of 2 MiB, which only a collection frees. The store's threads end after 60 idle seconds, and a node may go for days without collecting its old generation | Writers share a pool, with one buffer per concurrent write. `RunWriterTest` has the regression test. The growth was shown in that test, not on a node |
| The simulator's 80 seeds had no handover for stalls | The fault `REPEATED_PAUSES` |
| Two comments used figures of speech, and the manual overstated when stalls move nothing | Reworded |

These suspicions were ruled out:

| Suspicion | Why not |
|---|---|
| An idle group misses its flush, or holds the WAL | `Flusher.onHeartbeatInterval` runs before the test for idleness, and a requested flush ends it. Store callbacks and `FlushQueue` activate the group, and retention ends in `onIdleInterval` |
| An idle follower misses its election timeout | It is idle only for half a timeout after a keep-alive, and its deadline is backdated by one heartbeat at most |
| A keep-alive confirms a read or a commit | It carries no round, and advances no index |
| Deferred frames accumulate, or are handled too late | They count toward the read window, and are drained before any later frame or disconnect |
| The writer and a reader disagree about an omitted field | The writer compares with a `RecordCursor` that has read the same records, and each entry resets it |
| The larger read window or entry cache exhausts a small node | Replication's windows bound a peer's frames first, and both sizes follow `memory-mib` |
| A refused SEND frame lets a later one overtake it | A message applies only after its predecessor, which its source's mark shows |

| Left as it is | Reason |
|---|---|
| A leader with a full disk or a wrong clock does not hand over to a follower that stalls repeatedly | It costs availability only, and needs a fault on every replica |
| A report now waits for each loop's next turn, but still counts as 500 ms | An idle node returns leaderships up to 40% later than configured |
| `Peer.frameAgeNanos` passes a frame's age to `Group` outside the call | The alternative is a field in every `Envelope`, for one message type |
| The scan for repeated lines found 308 pairs | The 8 largest are opcode cases, option declarations and test set-up |
