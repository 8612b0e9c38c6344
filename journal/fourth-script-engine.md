# The fourth script engine

## The problem

An independent, model-run test found states that changed between callbacks with no error ([guests/02](bugs/guests-02.md)), and a fault of QuickJS in sparse arrays ([guests/01](bugs/guests-01.md)).
History replays on its own engine, so the fixes are in `quickjs-4.wasm`, at the level `FOURTH_SCRIPT_ENGINE`, from cluster version 6.

## An object with two references

After `state.current = state.trips[0]`, JSON writes the object twice, and later callbacks update only one copy.

| Option | Verdict |
|---|---|
| Throw | Simple, and what the manual said. But `state.last = report; state.recent.push(report)` is ordinary and harmless, and Pawl's own examples do it. It often depends on the data, so a rule would pass its tests, and then fill its dead letters |
| Store `{"$ref": ...}`, or a member that lists the paths | Queries, `instance get`, and an earlier engine after a rollback would read another value |
| Freeze the copies, so that only a write throws | It needs the same record of sharing, and then refuses the program that the record could run |
| **Store every copy, with a label of whitespace** | Chosen. The JSON value is what it was, so no other reader changes, and the script gets JavaScript's result |

A label is a space, and then an id in binary with tabs and spaces. It starts with a space and a tab, since cJSON writes a tab alone after each colon, and that would have merged two empty arrays of a put state.
A later copy is the first one only if their texts are equal, so an operator's edit of one copy survives. A tool that reformats the JSON drops the labels, and leaves separate objects.

The encoder looks only at objects with a reference count above 1. It finds a repeat through an index in the object's unused list link, and inserts the labels afterwards, so a state without sharing has the same bytes as before.

**What failed.** QuickJS's own parser, which gets states of over 64 levels, ignores labels. Lifting that limit of the fast decoder made a state of 800 levels that could be saved but not loaded: the decoder takes two frames per level, and the encoder one.
So a state with a shared object may have 64 levels, and a deeper one throws when it is saved.

**The risk.** A script that relied on the accidental copy, as with `state.previous = state.current`, changes its results once it is deployed again. The changelog has that step, and a backtest shows it.

## The other losses

| Value in a state | Engine 3 | Engine 4 |
|---|---|---|
| `-0` | `0` | `-0`, which is valid JSON |
| A property that is not enumerable; enumerable data of a prototype | Dropped | Throws |
| A getter or setter; a `Proxy` | Replaced by its values of that moment | Throws |
| A `Date`, a class's instance, an undefined element | A string, a plain object, `null` | The same |

The last row is the documented conversion, and scripts rely on it: `state.day === date.toISOString()` would silently become false if a `Date` came back as one, and throwing would refuse programs that follow the manual.
U+FFFD in `text()` is the standard's decoding, and `localeCompare` without `Intl` may order by code point, so both stay. `Date.now()` and `Math.random()` stay fixed at the top level: the image must be equal on all nodes, and libraries call both while they load, so they cannot throw. The manual now says so.

## Corrections of QuickJS

Besides the truncation, the engine parses RFC 3339's lowercase `t` and `z`, and takes 15 later commits of QuickJS: the order of reads in `defineProperty`, `defineProperties`, `isFrozen`, `setYear` and an array's length;
three checks of proxies; setters seen by the `Array` constructor; `eval` of an empty `catch`; and five invalid programs that were accepted. Each has a line in `edge-expressions.txt`, or a case in `ScriptTest`.

These differences from ES2023 remain. None changes plain data.

- The calls that a proxy, getter or `valueOf` sees in `sort`, `at`, `with`, `toSorted` and its relatives, array iterators and `RegExp`. Writing back every element of a sort was tried, and undone: only a proxy or a setter can tell, and `ScriptFastPathTest` compares such traces with engine 2.
- A few invalid programs are accepted, and two errors have another type or none.
- `Object.fromEntries` closes an iterator whose `next` threw, as Node 20 does.
- The text and prototype of bound functions, and the scope of a `Function` constructor's name.

## Cost

| Mean fuel per callback | Engine 3 | Engine 4 |
|---|---|---|
| The guide's `speeding.js`, with `pawl module run` | 10,463 | 10,773 (+3.0%) |
| The example `fuel_theft.js`, whose 9 KiB of state have shared objects, likewise | 434,591 | 439,034 (+1.0%) |
| The benchmark's 12 realistic rules, 2,400 callbacks each | 124,241 to 724,519 | +0.05% to +0.68%, with equal states |

The jar grows by one engine, and a node that runs scripts of both compiles both. A state with shared objects grows by 2 to 17 bytes per reference.
The benchmark's rules now round to `0` instead of `-0`, since their oracle keeps states with `JSON.stringify`.
