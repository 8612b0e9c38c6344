# clients12/04: Rust's `state::save` stored what `load` could not read

- **Found by** an independent, model-run test of the clients.
- **Showed as** a key whose every message became a dead letter, from the first value that used `skip_serializing_if` or an enum with `tag`.
- **Cause.** Bincode is not self-describing, and nothing checked that the bytes decode.
- **Fix.** `encode`, and so `save` and `update`, decodes its bytes and compares their schema. If that fails, the callback traps with the unsupported attributes in its reason, and the earlier state stays.
  Refusing only `skip_field` would have missed tagged enums, and checking once per schema hash would have missed a `try_from` that refuses some values. A second, self-describing format would store these types, but would put another decoder into every binary; it was not built.
- **Cost.** The pipeline's `vehicle.wasm` takes 21,459 fuel per callback instead of 17,549 (+22%), and 0.8% more bytes. `save` and `encode` now need `Deserialize`, which the manual already required.
- **Test.** `refuses_to_encode_what_it_cannot_decode` in `sdk/rust/tests/typed_state.rs`.
