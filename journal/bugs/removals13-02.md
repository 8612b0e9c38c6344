# removals13/02: the command printed a state with shared objects as invalid JSON

**Found by** an independent, model-run test of the [fourth script engine](../fourth-script-engine.md).

**How it showed.** `instance get`, `instance list` and `instance replay` printed `{"last": \u0009{"n":3}}`. That text is not JSON, so it could not be edited and put back, as it could on 0.3.0.

**Cause.** The label of a shared object has tabs, and the command escapes every control character.

**Fix.** `TerminalText.formatBytes` prints a label as it is. A tab cannot overwrite, reorder or start a line. Omitting the labels was rejected, since a state that is put back would silently lose its sharing.

**Cost.** A table's later columns can be misaligned in such a row.

**Test.** `TerminalTextTest`.
