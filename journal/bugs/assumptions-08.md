# assumptions/08: a failed refresh of credentials ends `--follow`

- **Found by:** An independent, model-run test of assumptions about other systems.
- **How it showed:** A `credential_process` failed for 30 s, and the command exited with an `IllegalStateException`.
- **Cause:** The SDK does not wrap what its last provider of credentials throws, and `S3Store` caught only `SdkException`.
- **Fix:** Every exception of an SDK call is an I/O error. `--follow` then goes on, and a restore reports an interruption.
- **Cost:** None.
- **Test:** `ObjectStoreTest.failureOfACredentialProcessIsAnIoError`.
