# An encoded or partial HTTP body was stored as it was

**Found by** an independent, model-run test of the clients, as a lead from reading the code.

**How it showed.** A `PUT` of a state with `Content-Encoding: gzip` or `Content-Range` got 204, and the body's raw bytes became the whole state. A configuration took the same path.

**Cause.** Nothing read those headers.

**Fix.** Every operation that takes a body answers 400 to a `Content-Encoding` other than `identity`, a `Transfer-Encoding` other than `chunked`, and any `Content-Range`. Decompression would be a new feature.

**Cost.** A client that sends a wrong `Content-Encoding`, such as `utf-8`, must drop it.

**Test.** `HttpRefusalTest.encodedOrPartialBodyIsRefused`.
