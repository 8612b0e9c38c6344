# Wrong values from fused instructions

## The problem

`(i64.or (i64.extend_i32_s (i32.shl 1 0)) 0x700000000)` gave 1. Clang and Rust emit this shape for `(low << 4) | high`, and replay agreed with the wrong state,
because it ran the same code.

Two sound decisions combined. Registers hold an i32 sign-extended, so one `OR` serves both widths and `i64.extend_i32_s` compiles to nothing. Fusion looks only at opcodes.
So `I32_SHL` followed by `OR` did not imply an i32 `OR`, yet `I32_SHL_OR` read its third operand as 32 bits. `I32_SHR_U_AND` did the same.

The specification's suite tests instructions one at a time. The random programs compared with Chicory had no i64 constant wider than 32 bits, and rarely put the three
instructions next to each other.

## Options

| Option | Result |
|---|---|
| Refuse to fuse when the consumer is an i64 | Misses `f64.abs`, which compiles to `AND` and reaches the shift through two casts. It also changes the fuel of recorded callbacks |
| Give the casts an instruction, or split `AND` and `OR` by width | Slower, changes fuel, and the dispatch loop has few of its 8,000 bytes left |
| Read the operand as 64 bits | Each fused instruction equals its two parts for every input, so types no longer matter. Same code size, same fuel. **Chosen** |

The other 17 fused instructions, the fused conditions and addresses, and the field widths (`d`, immediates, jump distances) were read against the same rule. None was wrong.

## The oracle

Chicory is itself wrong on 14 of 2,000 seeds, so a long sweep against it cannot pass. V8 replaces it, as one Node.js process per test that is fed through a pipe.

- `InstructionChainTest` enumerates 168 operators into 12,016 pairs and 893,022 triples, counting each operand position, plus the pairs around one or two casts. It writes
  binaries directly, because WABT on Chicory is too slow for that many functions.
- V8 leaves a NaN's bits to the processor. Its copy of each module canonicalizes after every arithmetic instruction, so the comparison stays exact even where a chain exposes the bits.
- The first run of the triples took 164 s, mostly in V8's lazy compilation of each function. With eager compilation it took 60 s. CI gives each triple one random mix of constant,
  local and temporary operands, and all four kinds to the shorter chains.
- On the old code, the pairs pass, and so did the triples with three runs each: one sample per triple can miss. The pairs around casts fail within a second, which is why they get more samples.
- The first C generator also passed on the old code. With shallower expressions, more i32 and i64 operands and 400 functions, both C and Rust fail on seed 0.

One sweep with `-Dpawl.differential.scale=12` ran over 75 million chain cases in 10 minutes with no difference. 4,200 generated WebAssembly programs, and 280 Rust and 160 C programs of 400 functions also matched.
