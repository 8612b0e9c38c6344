# scripts3/08: an exception in for await does not await the iterator's close

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** On both engines, the code after the loop runs before an asynchronous `finally` of the generator has ended.

**Cause.** QuickJS closes an iterator synchronously while it unwinds. `quickjs.patch` awaits the close only for `break` and `return`.

**Fix.** In the second engine, each `for await` has a handler that awaits the close, ignores its errors, and throws again. The first engine stays as released, for replay.

**Tests.** `ScriptTest.exceptionInForAwaitWaitsForTheIteratorToClose` and `forAwaitRethrowsTheExceptionOfItsBodyAndDoesNotCloseAfterThatOfNext`.
