# core2/10: a put with only a generation discards a message

- **Found by:** An independent, model-run test of accepted losses and clocks.
- **How it showed:** A put with the generation just read discarded a message that was acknowledged in between.
- **Cause:** Messages do not change a generation.
- **State:** Open. `--if-state-sha256` guards the put ([D23](D23.md)).
- **No fix is possible for such a request:** Let two clients read an instance, one before a message and one after it. Both get the same generation, so they can send the same put. The first must be refused, and the second applied. Only a further field can tell them apart, which is the hash. A new generation for each message would end its meaning as a lifetime, and requiring the hash would break programs that overwrite on purpose. An import names nothing that it has read.
- **Test:** `LifecycleCommandsTest.putWithOnlyAGenerationKeepsALaterMessage`, expected to fail.
