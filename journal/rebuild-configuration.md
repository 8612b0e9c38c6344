# Which configuration a rebuild uses

## Problem

A rebuild ran every input with the current configuration. With unchanged code and a changed roster, it moved eight of one driver's messages to another, and reported success (tenant/02).

## Options

| Option | Verdict |
|---|---|
| Always the recorded one | Wrong when the configuration was the bug, and impossible when the new binary cannot read it |
| Refuse only if one history spans several | Misses an idle key, all of whose inputs had one earlier configuration |
| Refuse the whole rebuild if the module has had several | Refuses keys for which both choices agree, and most modules with a daily configuration |
| Stop the whole rebuild at the first such instance | Other partitions may have replaced states by then, so the error would be `OUTCOME_UNKNOWN` |
| Refuse each instance that has an input with another configuration than its version's | Chosen. It fails with `CONFIRMATION_REQUIRED`, like the other failures of single instances |

`--config recorded` runs the current binary with an earlier version's configuration, a pair that no version has. `ModuleCache` loads it on demand, may evict it, and drops it with the binary's active version.
A timer that fires only in the copy gets the configuration that was deployed at its time. A conversion of a put gets the current one, like every conversion. An expired configuration counts as different.

A node of 0.2.0 would ignore the choice, and a tenant's client cannot read the cluster version. So each page repeats the choice, and the client stops if the first page, which has no effect, lacks it.

## Tests

`LayoutsTest` and `ModuleConfigTest` cover the three cases, and a binary that traps on an old configuration. The simulator's default mode rebuilds with the recorded configurations, and requires an unchanged state while the binary is the first.
With the current one planted in their place, 13 of seeds 1 to 80 fail `REBUILD_MATCHES`, from seed 3.

I first let the pipeline mode draw either choice. Its checker expects the current one, so a third of its seeds failed. It now always asks for that.
