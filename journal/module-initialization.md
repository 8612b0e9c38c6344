# Initializing a module

## The problem

The image was taken after the start function only. A module whose toolchain puts constructors into `_initialize` deployed without complaint, and ran on
uninitialized data.

The first guess was that the C SDK's constructors never ran either. They did: when nothing refers to `__wasm_call_ctors`, `wasm-ld` wraps every export in a call to it.
So they ran before each callback and on its fuel, and one of 3 million steps made every message a dead letter. With `--export-all` the wrappers disappear, and then nothing runs them.

## Decisions

- **Which export.** `_initialize`, or else `_start`, or else `__wasm_call_ctors`. Calling only `_initialize` would leave the same silent fault for `asc --exportStart` and `--export-all`.
  Calling all would run constructors twice.
- **The SDKs export `_initialize`.** In C it is a weak definition in `pawl.h`, so a project needs no further file or link option. In Rust it also installs the panic hook, which
  each callback used to do: the example's fuel fell from 9,474 to 9,366.
- **No imports but `abort`.** A time or a random value would be frozen into the image, and would differ between nodes. A log line has no instance to belong to. Refusing is clearer
  than returning constants.
- **A level per version, not a switch per cluster.** Running `_initialize` for a version that 0.1.0 deployed would change its results in mid-life, and break its replay. The old level
  shares the new fuel limit, because a start function that succeeded does not depend on it.
- **The image is no longer charged to the work budget.** That budget allowed 200 KB for a small module, less than an ordinary lookup table. The memory limit bounds the image now,
  and `GuestModule.getImageBytes` lets the catalog charge it to the tenant, since a 100-byte binary can leave 16 MiB.
- The initializer's 1 MiB stack is freed when it returns. Every C module now has an initializer, and 3,000 loads would otherwise leave 3 GiB to the garbage collector.
