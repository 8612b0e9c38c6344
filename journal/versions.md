# Layouts: what a deploy and a rollback do to state

Release 0.3.0 replaced inference with [declared layouts](declared-layouts.md).

## Problem

The first design had one rule: every version runs its `on_upgrade` on every older instance, in turn, and a rollback is a deploy of an old binary. Using
it with a conversion from liters to milliliters gave four wrong results.

| Case | Result |
|---|---|
| A script retried a deploy | The conversion ran twice: 5 became 5,000, and then 5,000,000 |
| A rollback to a version with `on_upgrade` | The same |
| A bad `on_upgrade` was rolled back within a second, with no message between | All 100,000 idle states were damaged later, when each converted through the withdrawn version |
| A conversion trapped for one key, and the next version had no `on_upgrade` | That version read liters as milliliters, and the failure was no longer counted |

The common cause is that a version number says when code was deployed, and not which form of state it understands.

## Decisions

**A layout is inferred, not declared.** A declared layout number in the module would be exact, but is new ABI that existing modules lack, and one more thing to forget.
A new binary with `on_upgrade` starts a layout, any other inherits one, and a binary keeps its own. The weakness: a rebuild that still exports `on_upgrade` converts
again unless it checks its argument. That was true before, and the manual now says so.

**A rollback still adds a version.** Moving a pointer back would make a version number mean two periods, and history and dead letters name versions.

**Layouts form a tree, and only the path to the current one converts.** Then "at most once" needs no record per instance: each `on_upgrade` raises the state's layout,
and only a forced rollback lowers it. The instance's stored fields did not change.

**The argument of `on_upgrade` is computed from the version list.** The obvious value is the instance's own version. But an idle instance skips versions that
have no `on_upgrade`, and would then get another number than a busy one. And a binary that returns after a rollback would get the rollback's number, which its
author could not know. So it is the last version with the state's layout before that binary's first deploy.

**A repeated rollback does nothing.** The alternative is to go one version further back each time, like an undo key. A script that retries after a lost answer would then
leave a good version, and `--force` after a plain rollback would aim at another target.

**Instances that a withdrawn layout created stay on it.** No `on_upgrade` touched them, but their state has the new form, which the restored binary would misread.

**An instance that is left behind runs the last version of its layout.** At first it stayed on the version that it had. An enumeration of all sequences of up to
five commands showed that an idle instance then ran a binary that had been replaced, or even rolled back, before its layout was withdrawn, while a busy one did not.

**Counting the instances that a rollback leaves behind.**

| Option | Verdict |
|---|---|
| Mark each instance when it is next used | The count would be 0 right after a rollback, when the operator looks |
| Scan the module after each rollback | Minutes for millions of instances, and needs a resumable scan |
| Count instances by version in each partition | Chosen. It changes only on creation, deletion and change of version. A partition of format 1 is scanned once, when it loads |

**Versions of release 0.1.0 get the layouts that these rules would have given them.** That needs each binary's exports, so it happens when a row enters the catalog, not in the
frozen reader. An old rollback whose converted instances were still idle now leaves them behind and counted. Treating it as forced would have kept the old behavior,
which is the wrong result in the table's last row.

## The simulator's check

Repeating the planner in the checker would repeat its mistakes. Instead each callback and read must satisfy the rules (the state's layout is the binary's; a conversion is in
the current lineage, and skips only those that trap; an instance stays behind only for a reason) under some version that could be current at its time. The lowest
such version then bounds every later observation in every partition, which is the old atomicity check.

Five faults were planted in the planner, and run on seeds 1 to 80.

| Planted fault | Seeds that fail |
|---|---|
| A version without `on_upgrade` takes a state that is left behind | 62 |
| Every rollback is forced | 45 |
| `--force` is ignored | 29 |
| Idle instances on a withdrawn layout are not counted | 22 |
| A withdrawn `on_upgrade` still runs | At least 19; the run was stopped when one seed did not end |

## Dropping old versions

A daily deploy of 328 KB reached `module-bytes` on day 205, because any version might still have an idle instance or an `on_upgrade` to run.

| Option | Verdict |
|---|---|
| Drop only versions that a later one of the same layout replaces | Not enough: once a module exports `on_upgrade`, every binary starts a layout |
| Partitions report their versions in every heartbeat | Rejected: 3,000 modules on 240 partitions, for something that happens daily |
| The catalog's leader asks one partition after another, which converts its idle instances and reports | Chosen |

The background conversion stops before the first kept layout. Otherwise it would run the newest `on_upgrade` on every state, and a rollback would have nothing to return to.
`VersionRetentionTest` compares each instance's path with and without the dropped versions over 3,000 random histories, also after a later rollback. The simulator's runs are too short to start a collection.
