# D15 and D16: repeats and pipes carry no confirmation

- **Found by:** An independent, model-run reading of the documents.
- **How it shows:** `pawl outputs` commits what a pipe has accepted but its reader has not handled (D15). A repeated request without an identity applies twice (D16).
- **State:** Open. D16 has no fix, because such a repeat equals a deliberate second request.
- **Test:** `PipedOutputsTest.outputsThatStayInThePipeAreNotCommitted` and `HttpApiTest.aBatchThatIsRepeatedWithoutAnIdempotencyKeyAppliesOnce`, both expected failures.
