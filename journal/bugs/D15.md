# D15 and D16: repeats and pipes carry no confirmation

- **Found by:** An independent, model-run reading of the documents.
- **How it shows:** `pawl outputs` commits what a pipe has accepted but its reader has not handled (D15). A repeated request without an identity applies twice (D16).
- **Fix:** On Linux, the command commits only once its pipe is empty. It exits with 1 if the reader leaves bytes unread, by exiting or for `--timeout`.
- **What remains, with no fix:** A reader that handles what it has read, and one that fails first, do the same to the pipe. D16 has no fix, because such a repeat equals a deliberate second request.
- **Tests:** `PipedOutputsTest.outputsThatStayInThePipeAreNotCommitted`; `outputsThatAFailedReaderHasReadAreNotCommitted` and `HttpApiTest.aBatchThatIsRepeatedWithoutAnIdempotencyKeyAppliesOnce` are expected failures.
