# A write does only what its caller can see

## Problem

Five operations acted on something that their caller had not seen: an import ([D23](bugs/D23.md)), a put with only a generation ([core2/10](bugs/core2-10.md)), an open that had not reached every partition ([C9](bugs/C9.md)),
a commit of what a pipe had taken ([D15](bugs/D15.md)), and a message with a misspelled field (`tenant/06`). Earlier notes called three of them impossible to fix. They were, while no documented program could change.

## Etags

An etag is the module's id, a generation and a 64-bit keyed hash of the state. Nothing is stored for it.

- Any generation of the instance's lifetime matches, so an etag survives a failover, although a new read shows another.
- The id is masked with the cluster's hash key. Otherwise a listing of module 3 of one cluster would look like one of module 3 of another, and every key there would be taken for erased.
- The leader's rule is strict: the instance matches, or it is absent and the condition is `absent`. The client turns another module's etag into `absent`. So a put, unlike an import, fails after `--reset-state`.
- Etags appear only at cluster version 4, so a listing can be imported throughout an upgrade. A request with one has the generation 0, which a node of 0.2.0 refuses, though with a misleading message.

| How an import learns its conflicts | Verdict |
|---|---|
| The reply lists them | A change's remembered result is only a success or a failure, so a retry would lose the list |
| Halve a refused batch | Up to 511 commits for 256 lines, each of which displaces a remembered result |
| **A batch stays atomic. After a refusal, a read names the conflicts, and the rest is sent again** | Chosen. Two more requests per round, and none without a conflict |

Taking a line whose instance already has the new state for a success would make an import repeatable. But two clients that both raise a count from 1 to 2 would both succeed, so it is a conflict.

`--if-generation` alone is refused in the client library, which the command and the HTTP API use. A leader still takes it from a client of 0.2.0.

## Opens, outputs and fields

- `openSource` waits for every partition. That deleted the deferred sends, the grace period and the search for another partition that issues epochs. The cost: a producer cannot start while a partition is down.
- `pawl outputs --subscription` syncs a file before each commit, at most five times a second, and refuses a pipe or socket without `--commit-on-read`. The reproductions `leads/06` and `leads/12` read through a pipe, so
  they were run with that option and no other difference.
- An unknown field beside `key` is refused. `stream` stays accepted where it was.

## Cost

A read hashes the state once more. Etags added 565 lines of product code and deleted 104.

## How the tests were seen to fail

`EtagTest` compares reads, messages, batches of puts, resets, evictions, erasures and restarts with a register per key. With the state's hash ignored, as in a put with only a generation, its three seeds fail.
In pipeline runs, a client writes back the count that it has read, with the etag. With the same planted bug, seed 2 violates `P2_STATE_EQUALS_REPLAY`.

The first version of that write-back failed `REBUILD_MATCHES` in 7 of 60 seeds. The check was right: a rebuild starts at the last put, so the put must also set the count that a rebuild would raise.

Of 21 variants of an import file, none was misread.
