# core2/10: a put with only a generation discards a message

- **Found by:** An independent, model-run test of accepted losses and clocks.
- **How it showed:** A put with the generation just read discarded a message that was acknowledged in between.
- **Cause:** Messages do not change a generation.
- **State:** Open. `--if-state-sha256` guards the put ([D23](bug-D23.md)).
- **Test:** `LifecycleCommandsTest.putWithOnlyAGenerationKeepsALaterMessage`, expected to fail.
