# A callback's exception ended the producer's thread

Found by an independent, model-run test of the clients.

**Symptom.** After a callback threw `IOException`, no later send ended.

**Cause.** `Completions` caught only `RuntimeException` and `AssertionError`.

**Fix.** It catches every `Throwable`, also one from the handler that reports it.

**Cost and limits.** None.

**Test.** `ProducerTest.errorInACallbackStopsNoLaterSend`.
