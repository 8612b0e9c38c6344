# guests/02: a script's state changed between callbacks

- **Found by** an independent, model-run test of the guests.
- **Showed as** a counter that stayed at 1, for an object with two references, a property that is not enumerable, and inherited data; and as `-0` that came back as `0`. Looking for more found getters and proxies.
- **Cause.** The checks of a state covered the kinds of value, but not identity, attributes or prototypes.
- **Fix.** [The fourth engine](../fourth-script-engine.md) keeps shared objects and `-0`, and throws for the others. That entry has the options, and what failed.
- **Cost.** 0.05% to 3% more fuel. A script that relied on the copy, or has a getter in its state, must change.
- **Test.** `ScriptStateTest`. Its generated graphs are compared, with their identities, with a model that stays in memory.
