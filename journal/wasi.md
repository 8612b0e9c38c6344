# WASI, Go and call stacks

## Problem

Go and Rust's `wasm32-wasip1` import WASI, and were refused. Neither Go 1.26 nor Rust 1.63 emitted a table instruction, so those stay unsupported.

## Decisions

- **All 46 functions link.** Go's `os` package imports a dozen that a module never calls. Files and sockets fail with `EBADF`, as under any runtime with no preopened directory.
- **Arguments are the locals of the import's own function**, since `path_open` has nine and an instruction has three operands. A WASI call therefore costs one guest call more.
- **A sleep moves the clock.** With a constant clock, Go's scheduler polls until the fuel ends. A trap would refuse any library that sleeps in a retry.
- **Data segments cost nothing unless code can name them.** Each had a hidden global, which every callback restored, and Go has tens of thousands. Versions of release 0.1.0 keep that charge.
- **Warm-up messages are custom sections**, so the catalog, backups and replay need no second kind of blob. The price is that other messages make another binary.
- **Go's collector is off in callbacks.** An image near the collector's trigger would start a collection in every callback.
- **Go's generators are replaced through `go:linkname`.** `math/rand/v2` has no `Seed`. The SDK fails initialization if a Go release renames that variable, and `bin/test-sdks` checks both packages.
- **`on_initialize` is a second initializer.** From Rust 1.100, a WASI `cdylib` links its own `_initialize` (rust-lang/rust pull request 161421), so the SDK cannot define one there.
- **A call stack is part of the recorded reason**, which a replay compares byte by byte. So versions of release 0.1.0 have none, and its format is now fixed for this execution level.

## Fuel

From `pawl module run`:

| Guest | Module | Fuel per callback |
|---|---|---|
| The Go example | 2.3 MB | 2,700 |
| Go, seven JSON fields and a JSON state | 3.3 MB | 715,000 |
| The same, with two warm-up messages | | 121,000 |
| The same, with 509 KB of GeoJSON as its configuration | | 121,000 |
| A Go panic | | 126,000 |

Go with `regexp`, `tzdata`, `log` and `crypto/rand` is 4.7 MB, so the limit is now 6 MiB. With a configuration, that still fits a client's frame of 8 MiB.

Rust for WASI was tried with Debian's Rust 1.63, also with `crt1-reactor.o` linked as later releases do. CI does not build it, since conda-forge has no standard library for that target.
