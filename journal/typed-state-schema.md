# A schema hash in Rust's typed state

## Problem

bincode stores no names. After two `u32` fields were swapped, or one became an `f32`, `state::load` returned wrong values without an error.

## Options

| Option | Verdict |
|---|---|
| Hash `type_name` | Does not change with the fields, and changes when `on_upgrade` loads a renamed copy |
| A derive macro | Another derive on every nested type, and none on foreign ones |
| Trace the type with a `Deserializer`, as serde-reflection does | Needs invented values, which a validating type refuses, and a pass per variant. A callback's memory is discarded, so nothing could be cached |
| Hash the names and types that the value uses, with a `Serializer` | Chosen. `load` decodes, hashes the result and compares |

The chosen hash covers exactly what the stored bytes depend on, so an appended variant needs no conversion. Elements of collections are summed, because a `HashMap` decodes in another order.
My first version hashed only a variant's name. With that sum, two swapped variants that occur equally often would have passed, so it hashes the index too.

The hash is followed by an 8-byte marker. Without one, a hashed state would look like an unhashed state of a type with one more `u64`. A state without the marker is from the earlier SDK, and is decoded unchecked.
Both are at the end, so the earlier SDK traps on the left-over bytes instead of misreading them.

## Cost and test

16 bytes per state, and 234 lines. The pipeline tutorial's vehicle takes 7,022,528 instead of 6,507,072 fuel for 401 callbacks, which is 8% more. `load` now needs `Serialize`.
`typed_state.rs` pins both stored forms, and `refuses_another_schema` fails without the comparison.
