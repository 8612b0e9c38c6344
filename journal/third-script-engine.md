# The third script engine and execution level

## The problem

Tenants' trials found values that a script got wrong with no error. History replays on the engine that recorded it, so each fix needs a new execution level, `THIRD_SCRIPT_ENGINE`, from cluster version 4.

| Shown by | Engine 2 | Engine 3 |
|---|---|---|
| `toLocaleTimeString("en-GB", { timeZone: "Asia/Shanghai" })` | The time in UTC, in a US format | `RangeError` |
| `message.text()` of `speed=`, the byte 0xB0, and `95` | `speed=\ufffd5` | `speed=\ufffd95` |
| `state.total = 100 + undefined`, and then `state.total += 5` | 5, since `NaN` was stored as `null` | `TypeError` in the first callback |
| `setTimer(1, null)` | Fires at once | `TypeError` |

Looking for more of each kind found an invalid `Date` in a state (stored as `null`), deadlines of `true`, `""` and `[]`, encoded surrogates in JSON, and `JSON.parse("-01")`.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Locales | Bundle ICU, whose data alone exceeds a module's 16 MiB of memory. Patch seven methods of QuickJS. Wrap every method whose name says that it takes a locale | The wrapper: one function, which a test checks against all prototypes. It is in C, because `localeCompare` runs inside sorts |
| Locale methods with no argument | Throw too, or keep the fixed format | Kept. ECMAScript leaves that result to the implementation, and `sort((a, b) => a.localeCompare(b))` is common |
| Invalid UTF-8 | Fix `JS_NewStringLen`, or decode Pawl's inputs separately | Separately. QuickJS passes its own lone surrogates through that function, which the standard's decoder would replace |
| Invalid UTF-8 in `json()` | Replace it, or throw | It throws, as it did for all but surrogates. Replacing would silently alter a state that an operator has put |
| An undefined array element in a state | Throw, or keep `null` | Kept and documented. `new Array(24)` of sparse buckets is ordinary code, and `?? 0` reads both alike |
| Sources of released engines | Keep reverse patches, or only the binaries | Only the binaries, which a test pins by hash. Each edit of the current engine would have needed the patches regenerated. That deleted 115 lines, and one of CI's two builds of 30 s |

## Random values (J29)

SplitMix64 is invertible, so one value revealed the rest of its callback's. The new level uses the JDK's ChaCha20 with a 256-bit seed. A checkpoint's last free flag says which size of seed is among the entry's inputs.

- Seeds are now drawn at the first value, at every level. Before, each callback took 8 bytes from `SecureRandom`, used or not.
- A callback that draws logs 32 bytes instead of 8. One that does not logs nothing, as before.
- The JDK's cipher refuses to encrypt twice in a row with one key and nonce, which a repeated replay does. Decryption gives the same key stream.
- The seed's size chooses the generator. At first the module's level did, and a model-run test found that a rebuild after the upgrade then changed every recorded value.
- A rebuild's callback that recorded no seed still gets one from its log position. A secret one would make two rebuilds differ; the manual says so.

`random_get` could seed a generator in the warm-up, which then repeated in every callback. Routing it through `drawSeed` would have left `random_u64`, which can seed one just as well.
So the warm-up now ends before any message that draws. A generator that initialization seeds still repeats: Go's runtime needs `random_get` there, and the image must be equal on all nodes.

## Tests

`ScriptTextTest` compares 2,000 seeded byte strings with the JDK's decoder, and tries every locale method. `GuestRandomTest` has the vectors of RFC 8439.
