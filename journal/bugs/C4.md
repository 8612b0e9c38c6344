# Errors that mean no effect followed an effect

Found by a model-run reading of the documents and the code.

**Symptom.** An HTTP write could fail with `INTERNAL` after its effect. `rebuild --all` and `resubmit --all` ended with the first failure's code after
other objects had changed.

**Cause.** They passed on the code of one part.

**Fix.** All three report `OUTCOME_UNKNOWN` with that code in the message, and so does a command that stops with an unexpected exception.
`CALLBACK_TRAPPED` stays, since it never meant no effect.

**Cost and limits.** A command that cannot write its output still ends with `IO_ERROR`, which is no answer of the cluster. The message says that it
has run.

**Test.** `RepeatedRequestTest`, `ClientCommandsTest.resubmittingAllContinuesPastDeadLettersThatCannotRunOrTrapAgain`.
