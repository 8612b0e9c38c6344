# JavaScript modules

## Problem

Analysts should deploy a `.js` file with no toolchain, and 3,000 scripts must not mean 3,000 engines.

| Question | Chosen | Not chosen |
|---|---|---|
| What does the catalog store? | The script. The sandbox recognizes it, and evaluates it in a copy of one engine's image | The engine with the script in a custom section: 0.9 MB for each version, compiled each time |
| How does a version keep its engine? | The execution level names the file, and `ScriptTest` pins its hash | |
| Where does the engine come from? | A committed binary, which `sandbox/src/main/javascript/build.sh` builds from Debian's source package | A build in CI, where a newer compiler would silently change fuel and images |
| The state's form | JSON, which `instance get`, `put` and a later engine can read | QuickJS's binary form, which is cheaper but tied to its version |
| Allocation | Free lists that are emptied before the image is taken, and no cycle collection | |

JSON turns a `Map`, a typed array or a forgotten `await` into `{}`. The first version threw only for `Map` and `Set`; review found the others.

## Fuel

| Callback | Fuel |
|---|---|
| Empty | 2,300 |
| Parses seven fields | 32,000 |
| Also updates a state of two fields (`bench/src/test/guests/rule.js`) | 65,000 |
| Decodes and encodes a 64 KB state of strings, points, floats or small integers | 310, 720, 950 and 1,450 per byte |

The profile of the third is flat: the bytecode loop has 13%, parsing numbers 14%, and no other function over 7%. A script's image is 240 KB.

**A limit of 2,000,000 fuel ended at about 3 KB of state**, although the state may have 64 KiB. Scripts now have 100,000,000, and binaries 1,000 per byte of state and payload. A flat limit for
all would have made every endless loop 50 times longer. The cost is that a suspended callback can hold one of its loop's executions for a few hundred milliseconds. Other tenants wait for it only if all executions are taken.
A full state of empty objects takes 1,850 fuel per byte, and still traps.
