# leads5/07: any connection to the benchmark's coordinator ended the run

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** Opening and closing a connection to `--coordinator` ended `pawl bench` with `IO_ERROR`.
- **Cause:** Client 0 took every connection for a client's.
- **Fix:** A client answers a nonce with an HMAC of its token. Client 0 closes other connections, and keeps waiting.
- **Cost and limits:** All clients need the same token and release. A silent connection delays the others by 10 s. The connection is not encrypted.
- **Test:** `ClientGroupTest.peerWithoutTheTokenNeitherJoinsNorEndsTheRun`.
