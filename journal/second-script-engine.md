# The second script engine

Released history replays only on `quickjs-1.wasm`, so every fix of a script's result went into `quickjs-2.wasm`, at a new execution level that needs cluster version 3.
It is the same QuickJS 2025-04-26, the one that Debian's stable release has, with `quickjs.patch`. The first engine is still built from source, through `engine-1.patch`.

| Check | What it found, all corrected |
|---|---|
| The reported bugs | `BigInt.asUintN`, comparisons of negative BigInts, negative offsets in dates, and captures that a repeated group kept from its previous iteration |
| Generated expressions against Node 20 | Too many digits for some powers of two; `\p`, `\W` and `\b` under the flags `iu`; invalid JSON escapes and `1.`; `lastIndexOf` of typed arrays |
| QuickJS's later commits | Template literals that converted objects too late, spreading a string, appending to a string that was also a property name, closing iterators in `for await`, a long `space` in `JSON.stringify`, and valid syntax that was refused |
| Test262, and reading around its failures | Closures that shared a loop's variable after `continue` or a caught exception; `set` between overlapping typed arrays of different types |

After the last correction, 420,000 expressions from new seeds gave no difference. `ScriptConformanceTest` keeps 7,000, and the edge cases. The generator avoids two faults of V8.

Test262 ran once on each engine, outside the project, in strict mode and without the tests of most later features. Its failures fell from about 200 to about 155, and none was new. Most that remain
are due to that runner, the memory limit, or editions after ES2023. These differences from the standard remain:

- The order or number of calls that a proxy, getter or `valueOf` sees in `Object.defineProperties`, `sort`, `setYear`, array iterators and `RegExp`, and one missing check of a proxy's invariants.
- Some invalid programs are accepted, such as `({[1, 2]: 3})`, and two errors have another type or none.
- `Object.fromEntries` closes an iterator whose `next` threw, as Node 20 does.
- The text of bound functions, the scope of a `Function` constructor's name, and the value that `eval` gives for an empty `catch`.

The compiled tier translates one engine, so scripts on the first are interpreted until they are deployed again.
