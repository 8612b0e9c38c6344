# What a restore keeps of outputs and history

## The problems

An alert that was delivered after a backup came back from its restore under a new id, so no consumer could drop it. And a restored instance was logged like a put, so a replay claimed `from_creation`, and a rebuild succeeded and repaired nothing.

## Ids

An id is a partition and a sequence, and a restore may change both. So a backup saves the id, and the restored output's body ends with it: 10 to 25 bytes more, on restored outputs only.

Every cluster starts with the id `1-1`. A kept id that the restoring cluster has also issued makes a consumer drop a different alert, which is worse than a repeat.

| Keep the ids | Result |
|---|---|
| Always | Collides in any cluster that has run its own tenants |
| Unless the cluster has other streams now | Built first. A model-run test removed a tenant, as a restore requires, and restored its namesake from another cluster: 36 of 40 ids named other outputs |
| **In the same cluster, or if every stream id that the cluster has allocated came from the backup's cluster** | Chosen. A new cluster that was tried out with a tenant first gives new ids, and so can a third attempt after interrupted ones |
| Make ids unique across clusters | Changes every id, and helps no stored cluster |

The Kafka sink parsed the id to compare it with its cursor. A restored record now has the header `pawl-position` for that. Backups of 0.2.0 have no ids, so their outputs get new ones.

## History

A restored instance is a `PUT` with the flag of a rebuild and the generation 0, which no rebuild has. That needs no new record, and a node of 0.2.0 already refuses a rebuild that finds no other start.
A repeated request must not log a second `PUT`, whose generation would not be 0, so it skips an instance that exists.
