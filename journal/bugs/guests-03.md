# guests/03: a changed window size passed the typed state's check

- **Found by** an independent, model-run test of the guests.
- **Showed as** an hour's 4 events, emitted as those of its first 15 minutes, after `SIZE_MILLIS` had changed with no new layout.
- **Cause.** A const parameter is neither stored nor seen by the schema's hash.
- **Fix.** `TumblingWindows` serializes a field in a newtype whose name has the size, and the hash includes such names. A stored field for the size was rejected, since it would change the bincode and JSON of every window, and need a second decoder.
  `load` also accepts the hash without sizes, which the SDK of 0.3.0 wrote. Such a state is unprotected until its next save, since its size was never recorded.
- **Cost.** A binary with the earlier SDK traps on windows that the new one has saved, so a rollback across that change needs a new layout. States without windows keep their bytes.
- **Test.** `refuses_another_window_size` and `decodes_windows_that_were_stored_without_their_size` in `sdk/rust/tests/typed_state.rs`.
