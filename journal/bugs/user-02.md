# user/02: a Buffer slice delivered its whole buffer

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** `emit` and `send` of `body` gave `HEADbodyTAIL`.

**Cause.** The prelude copied with `slice`, which `Buffer` overrides to return a view.

**Fix.** [The second script engine](../second-script-engine.md) copies with the `Uint8Array` constructor.

**Test.** `ScriptTest.bufferViewDeliversOnlyItsOwnBytes`.
