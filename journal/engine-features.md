# One interface for the engine's features

## Problem

After the [move into packages](packages.md), 32 references still pointed upward between the engine's packages, and 44 classes reached everything through `LeaderContext`, so no constructor showed what its class used.
A new feature had to edit `Leader` in up to six methods, `Partition`, the switches of `RequestRouter` and `RecordApplier`, and the sweep of `Housekeeping`.

## Options

These were compared on paper.

| Option | Verdict |
|---|---|
| One class that constructs everything | The compiler checks it, but a feature has parts of two lifetimes, a replica's and a term's, so it edits two lists. Every class stays public |
| An interface with an empty default method for each event | 14 features and about ten events of a turn are 140 virtual calls per partition, most of them empty |
| Injection by reflection | Shorter, and hides what the change should show |
| A `Feature` per package, which adds hooks to lists | Chosen. Only hooks that exist are called, and a package's other classes are package-private again |

The scopes that a `Feature` gets hold everything, as `LeaderContext` did. The difference is who sees them: `ArchitectureTest` allows only the `Feature` classes.

Two exhaustive switches became tables, which lost the compiler's check. A partition instead refuses to start if a record type or request has no handler or two, so any test of the engine fails.

## What stays shared

Only the results of changes moved into their feature as rows. One checkpoint changes instances, timers, outputs and outboxes together, and a backup reads all rows, so the others stay in `state`; the handlers of their records moved.
The numbers of requests, record types and tables stay in one declaration each, since they are stored.

The cycles went away by moving what several features share downward: the catalog's view into `directory`, executions into `guest`, and the loop's budgets into `runtime`.

## Behavior

The fingerprints of 32 simulated runs (seeds 1 to 8 of the default, pipeline, rollout and data-loss modes) were equal after the moves. After the features, 31 differed. I suspected the new order of the hooks. It was the order of the
tables, because a feature's rows are now loaded and flushed last. With the rows of changes at their old index, all 32 were equal again.

Four orders changed that those runs do not show. The quotas read their volume's limit before the sweep instead of after it, a backup's pause times out after the forwarder's step, outboxes pass the commit gate before acknowledgements,
and a sweep expires sources last.

## Cost

About 1,900 more lines, nearly all of them imports, constructor parameters and wiring. The longest constructors, of `Intake` and `ForwardLink`, have 16 and 12 parameters, which is what they used before.
Each turn of a leader makes about 25 calls through lists, and `getTableBytes` asks every kind of row. That was not timed.
