# JavaScript modules

## Problem

Analysts should deploy a `.js` file with no toolchain, and 3,000 scripts must not mean 3,000 engines.

| Question | Chosen | Not chosen |
|---|---|---|
| What does the catalog store? | The script. The sandbox recognizes it, and evaluates it in a copy of one engine's image | The engine with the script in a custom section: 0.9 MB for each version, compiled each time |
| How does a version keep its engine? | The execution level names the file, and `ScriptTest` pins its hash | |
| Where does the engine come from? | A committed binary, which `sandbox/src/main/javascript/build.sh` builds from Debian's source package. CI builds it again, and requires the same bytes | Shipping CI's build, where a newer compiler would silently change fuel and images |
| The state's form | JSON, which `instance get`, `put` and a later engine can read | QuickJS's binary form, which is cheaper but tied to its version |
| Allocation | Free lists that are emptied before the image is taken, and no cycle collection | |

JSON turns a `Map`, a typed array or a forgotten `await` into `{}`. The first version threw only for `Map` and `Set`; a model-run review found the others, and a second look found iterators and generators.

## Cost

The target was 100,000 messages/s at 150 µs. The rule of the `script` workload parses ten fields and updates a state of two. These are runs of `pawl bench --workload script --keys 200000`, with 3,000 scripts,
three nodes and the interpreter, on a 32-core EPYC machine that ran nothing else. The first two rows alternated, and the third is from another such machine.

| Version | Fuel | Server µs per message | Acknowledgement p99, ms |
|---|---|---|---|
| QuickJS's own JSON functions (cc89b657) | 79,700 | 371, 351, 333 | Overloaded, at 86,000 to 90,000/s |
| Codecs for plain data, and shared images (a7cd2acd) | 35,600 | 160, 159, 155 | 33, 32, 33 |
| No prelude on a message's path (323f83a1) | 25,000 | 125, 113, 111 | 29, 28, 28 |

- The first profile was flat, with no function over 14%, which wrongly suggested that nothing large was left. Most of those functions served `JSON.parse` and `JSON.stringify`. The engine's own codecs create an object's
  shape in one step, and read and write short decimals with one division. They leave anything unusual to QuickJS, and `ScriptTest` compares them with it.
- Six calls of the prelude's functions, and freeing the payload, took the next 10,500 fuel.
- **A script's image was 249 KB, and is now 14 KB,** because it holds only its differences from the engine's. The three nodes' resident memory fell from 9.0 to 6.8 GB. Its effect on time was not measured alone.
- [The compiled tier](compiled-tier.md) gains more, behind a switch.

| Fuel per byte to decode and encode a full state of | QuickJS's functions | The codecs |
|---|---|---|
| Strings | 310 | 50 |
| Points | 720 | 120 |
| Floats | 950 | 450 |
| Small integers | 1,450 | 190 |
| Empty objects | 1,850 | 260 |

The two columns used similar states, not the same ones.

**A limit of 2,000,000 fuel ended at about 3 KB of state**, although the state may have 64 KiB. Scripts now have 100,000,000, and binaries 1,000 per byte of state and payload. A flat limit for
all would have made every endless loop 50 times longer. The cost is that a suspended callback can hold one of its loop's executions for a few hundred milliseconds. Other tenants wait for it only if all executions are taken.
