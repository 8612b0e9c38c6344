# Guest SDKs and `module run`

## Problem

A tenant needs a working module in minutes, with no cluster and with no SDK published to a registry.

## Decisions

- **A scaffold has its own copy of the SDK.** A path into a checkout breaks for users of the release archive. `module new` copies
  `sdk/examples/LANGUAGE` and `sdk/LANGUAGE` from the jar and rewrites one relative path, so there are no templates that could differ from
  the examples. The cost is that a project does not pick up SDK fixes.
- **`module run` simulates its clock.** With the wall clock, a one-minute timer takes a minute to try and no run is repeatable. "Fire every
  timer at the end" never ends for a periodic timer, so the user says how far to advance. The engine's rule of one timer per instance and
  millisecond also bounds a guest that keeps setting a timer in the past.
- **A trap makes `module run` exit with 1**, though on a cluster `send` succeeds. The command is a module's test, and a test should fail.
- **Rust installs a panic hook in every callback.** Otherwise a panic's dead letter says only `unreachable instruction executed`. Once is not
  enough, because memory is reset.

## Cost of the same example

| Language | Module bytes | Highest fuel of a callback, in a run with one failed assertion |
|---|---|---|
| C (clang 19) | 712 | 384 |
| AssemblyScript 0.28 | 4,545 | 1,924 |
| Rust 1.96 | 21,869 | 2,610 |

The Rust and AssemblyScript examples allocate and format strings, and the C one does not.

## What was wrong at first

`module run` printed an empty state for a key whose only callback trapped. A cluster deletes an instance with no state and no timers, so the
command now does too.
