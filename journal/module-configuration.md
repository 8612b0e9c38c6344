# A module's configuration

## Problem

Geofences change daily, and had to be compiled in. A change must be atomic, replay, and cost callbacks nothing.

| Question | Chosen | Not chosen |
|---|---|---|
| What is a configuration? | Part of a version. The hold, the recorded version number and `UpgradePlan` then give atomicity and replay, with no change to the log | A second number in every checkpoint. It saves each instance one `ADOPT` record, but an instance that is left behind would need its old binary initialized with a configuration that nobody validated against it |
| What does a rollback restore? | Both, since only that pair is known to initialize | The binary alone |
| How is daily use bounded? | Configurations expire after eight versions, and consecutive expired versions merge into one row. Otherwise a 509 KB file would fill `module-bytes` within a few months, and only a reset would free it | Expiry by age: `history-hours` is a node's setting, which the catalog does not have |
| Who waits for the parsing? | Nobody. The catalog's leader asks all nodes to load the new version, waits for twice its own time, and only then holds the stream | A staged version in the catalog, which needs a clean-up after a failed leader |
| A deploy races with `config set` | Each is validated against the other's part, and the loser gets `CHANGE_EXPIRED`, which clients retry | A lock per module |

An idle instance may name an expired version for years. It needs only that version's layout, which the merged row keeps. A forced rollback is never merged away, nor is a gap in the numbers, which marks lost versions.

Each retained configuration has its own copy of the compiled code, up to eight for a module. Sharing it would save 8 MB per version of a Go module.

In the simulator, a guest reports its configuration in place of its binary's number, so `VersionChecker` checks atomicity unchanged. Its runs stop at eight versions once one is configured, because `ReplayCoverage`
allows no skipped callback. `VersionRulesTest` and `ModuleConfigTest` cover expiry.

## Measurements

`GuestBenchmark MODULE 1 500000 RATE` at commit b817df18, on one 32-core VM. Each phase takes 10 s, and the new configuration is 500 KB of GeoJSON. Every instance's count was right, and five replays across the change matched in each run.
The Rust guest was built with Debian's Rust 1.63, which calls the target `wasm32-wasi`.

| Guest | Messages/s | Longest stall before, ms | During the change, ms | Server µs per message, before and during |
|---|---|---|---|---|
| Rust | 100,000 | 52 | 82 | 41, 45 |
| Rust | 100,000 | 95 | 94 | 41, 50 |
| Go | 30,000 | 58 | 72 | 576, 582 |

The preload, which starts at the full rate on nodes that have just started, had stalls of 484 to 556 ms.
