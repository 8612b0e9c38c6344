# scripts3/08: an exception in for await does not await the iterator's close

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** On both engines, the code after the loop runs before an asynchronous `finally` of the generator has ended.

**Cause.** QuickJS closes an iterator synchronously while it unwinds. `quickjs.patch` awaits the close only for `break` and `return`.

**Status.** Open, with no fix tried.

**Test.** `ScriptTest.exceptionInForAwaitWaitsForTheIteratorToClose`, an expected failure.
