# A faster script engine

## The problem

On the native tier, engine 2 took 80 µs and 700,000 fuel per callback of the profiled `tenants` rules. The goal was 46 µs; Node takes 37.
A count of executed words by function was flat: dispatch, property lookups, array iterators, the JSON codecs and allocation. `perf` showed what fuel hides:
once the code was faster, a third of the time went into **first touches** of 175 blocks of memory. 96 of them differed from the engine's image, so they were seldom in a cache.

## Result

`bench/measure-rules.sh --callbacks 10000`, with 360 modules, alternating the levels. Each figure is one run's median round, with its best round in parentheses, in µs.
The two CPUs were reserved, but the rest of the machine was fully loaded, and equal runs differ by up to 60%.

| Rules | Engine 2 | Engine 3 | Ratio of each pair | Fuel |
|---|---|---|---|---|
| Profiled | 79 (68), 108 (69), 81 (75) | **38 (33), 40 (34), 38 (36)** | 2.1, 2.7, 2.1 | 699,000 to 256,000, or 2.7 times |
| Never profiled | 129 (110), 91 (87), 103 (98) | 73 (67), 46 (45), 71 (48) | 1.8, 2.0, 1.5 | 1,115,000 to 462,000, or 2.4 times |

The never-profiled rules ran only for this table. In three earlier runs at a busier time, the same binary took 40, 51 and 56 µs on the profiled ones.

## What each part gains by itself

Each row is the final engine with one part turned off. The noise in time exceeds the smaller effects, so the counts are the better evidence.

| Without | Fuel | Blocks touched, and the script's own | Median µs of three runs |
|---|---|---|---|
| Nothing | 255,000 | 143, 49 | 40, 51, 56 |
| Register code | 413,000 | 155, 51 | 56, 60, 65 |
| Fast paths for arrays, loops, closures and freeing | 366,000 | 152, 51 | 63, 56, 47 |
| Those for sorting, dates, records, strings and regular expressions | 293,000 | 149, 50 | 47, 45, 42 |
| The image's layout and frozen atoms | 256,000 | 168, 95 | 44, 65, 59 |

The codecs were measured when they were added: 434,000 to 298,000 fuel, and 76 to 58 µs in one run each. Decoding and encoding a state now takes 27 to 194 fuel per byte, instead of 39 to 418.

## Choices

| Question | Not chosen | Chosen |
|---|---|---|
| Dispatch | Fast cases inside QuickJS's loop, as in the prototype, which gained 1.48 in all. Superinstructions, for which a byte has only a few opcodes left | A translation to register code. An average callback runs 1,100 instructions, and most operands need no reference count |
| Uncommon instructions, exceptions and `finally` | A second implementation of each | QuickJS's interpreter runs one instruction, or the rest of the call, in the same frame. So the new interpreter has almost no semantics of its own |
| Inline caches | Each callback starts from the image, so they would start cold. A cached index needs as many loads as the shape's hash table | None |
| A changed array iterator | The prototype checked at a loop's start, and so missed a `return` method added during it. Checking the prototypes costs five lookups per pattern | A flag that any such change clears, tested at both ends of a loop. The real iterator is created when it could be observed |
| `x ** 2` | `x * x`, which can differ from `pow` in the last bit | Only powers that are 32-bit integers skip `pow` |
| Sorting | A merge sort for all comparators, which would change the result of an inconsistent one such as `a > b` | Only for numbers with `a - b` or `b - a`, where every stable sort agrees |
| Atoms | One table, in which a script's load changed reference counts and buckets all over the engine's image | The engine's and the script's atoms are frozen in read-only tables with hash tags |

## Wrong guesses and failures

- **The profiled rules hid a cliff.** A template literal converts each value to a property key, and the first version left the rest of the call to the bytecode for any value but an integer or a string.
  It showed only in 31 one-line idioms written for the purpose. These also led to the paths for records, regular expressions and `localeCompare`, which save 1.5% of the profiled rules' fuel, and up to 62% of an idiom's.
- **Fuel misleads in both directions.** The layout saves no fuel but halves the script's own blocks. A call of the large interpreter function costs much fuel for clearing its locals, which machine code skips.
- A literal gets its final shape at once. The first scan for its fields ignored how many values `array_from` pops, and would have taken element 32 of `[{}, ...]` for a field. Reading found that; the generator now has the case.
- The generated programs throw early and often, so they missed planted bugs in `-0`, in writes to frozen objects, and in a leaked receiver. Short isolated statements find those.
- At first several planted bugs seemed to be found that were not: an unoptimized build had merely timed out, or overflowed its stack.

## Costs

- 4,100 lines of C and patch were added, and 310 deleted. The binary grew from 884 to 935 KB.
- A typical rule's image shrank from 76 to 43 KB, and the smallest from 14 to 5 KB, because freed blocks are now zeroed.
- Compiling a function takes more fuel, which matters to `eval` and `new Function`.
- A call that has left register code takes two of the 1,024 nested calls. Plain recursion reaches a depth of 1,020, instead of 715.
- Async functions, generators, derived constructors, and functions with `eval` or beyond `translator.h`'s limits stay bytecode.

Left: first touches are still the largest item, followed by the register interpreter and by the names of a payload, which are hashed in every callback.

## Tests

**Test262** ran outside the project on engines 2 and 3: 45,462 files without Temporal, Atomics and ShadowRealm. Each ran as sloppy code, as strict code, and inside a function, as far as its flags allow, because only functions have locals.
Of 131,491 runs, engine 2 passes 118,655 and engine 3 passes 118,646. The nine are three files that pass a locale and expect it to be ignored, which [engine 3 refuses](third-script-engine.md):

- `built-ins/Array/prototype/toLocaleString/invoke-element-tolocalestring.js`
- `staging/sm/Array/toLocaleString-nointl.js`
- `staging/sm/TypedArray/toLocaleString-nointl.js`

`ScriptFastPathTest` compares traces with engine 2: values, the order of getters and proxy traps, errors with their stacks, and which objects are still alive.
The final binary had no difference in 4,500 seeds of programs, 4,500 of calls, 20,000 of decimals (400,000 doubles), and 32,000 JSON texts.
One difference is known. QuickJS's `JSON.stringify` keeps its stack in an array, and so calls setters of indexes on `Array.prototype`; for plain data, engine 3 does not.

| Planted bugs, with the first seed that failed | Generator |
|---|---|
| A write that ignores deferred reads (66), a captured local deferred (210), no dead-zone check (0), a back edge ignored (6), the scan of a literal (21), a missing reference after deoptimization (7), a getter read as a value (at load) | Programs |
| A leaked receiver (1), `0 * -1` (3), a read-only field written (122), the iterator checked only at the start (0), a hole that ends a loop (49), a changed prototype unnoticed (12), an append to a non-extensible array (156) | Calls |
| An unstable sort (96), leap years (5), a `Date`'s own `valueOf` (12), a ten-digit index as a name (13), stale captures (55), an optional first character (9), a changed flag getter (15), the last letter's case (4) | Calls |
| Ties in parsing (104), in the shortest decimal (5) and in `toFixed` (8) | Decimals |
| An escaped name predicted (364) or copied (0), and a repeated name after a prediction (44) | `json-codecs.js` |
