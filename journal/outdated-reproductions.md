# Reproductions that release 0.3.0 outdates

Eighteen of the reproduction scripts that were written against 0.2.0 stop in their setup or expect an answer that 0.3.0 deliberately changes. [The patch](outdated-reproductions.patch) turns them into copies that are as strict; apply it with `patch -p1` to a copy of their directory.
Models that wrote none of the copies reviewed them. They found that `engine/09` had dropped the original request, and that the restart in `storage/05` could hide an exit. Both are corrected.

| Scripts | What changed in Pawl | The copy |
|---|---|---|
| `engine/03`, `04`, `06`, `12`; `known/06`; `leads/05`; `user/06` | `onUpgrade` needs `stateVersion` | Declares layout 2 |
| `engine/05` | Its argument is the layout, not a version | Requires exactly 1, and the converted state |
| `engine/14` | A binary that cannot convert an idle instance is refused | Requires that refusal, and that the conversion sees the new configuration |
| `user/13` | The same | Migrates first |
| `engine/09` | A generation alone does not identify a state | Puts with the etag instead, and requires 409 for the state's hash, and 400 for the generation alone |
| `tenant/04`; `leads/06`, `12` | `outputs` into a pipe needs `--commit-on-read` | Passes it |
| `leads/08` | Restored tokens are [suspended](restore-ledger.md) | Requires that none works before `token resume --all`, and then only the unrevoked one |
| `core/03` | The pipeline is [held](held-pipelines.md) | Requires the hold, a third stream that serves, and the original counts after a restore |
| `sandbox/06` | Cluster version 5 refuses clients of 0.2.0 | Its `Hello` states version 5 |
| `storage/05` | The load is refused | Requires a refusal that names the queues, a restart, and another tenant's send |

`availability/` calls `Partitioner.partitionCount` and `getPartition`, which slices had removed. They are back, and are right for streams in the original partitions, so those scripts run unchanged.
