# removals13/03: an encoded part of a deploy's form was stored as it was

**Found by** an independent, model-run test of the fix of [adoption/03](adoption-03.md).

**How it showed.** A `config` part with `Content-Transfer-Encoding: base64` or `Content-Encoding: gzip` got status 200, and the module received the encoded bytes.

**Cause.** Netty's decoder ignores both headers. Only the request's own `Content-Encoding` was checked.

**Fix.** Such a part gets 400, like an encoded body. RFC 7578 deprecates the first header, so Pawl does not decode it.

**Cost.** One more copy of the form while it is parsed.

**Test.** `ModuleUploadTest.encodedPartIsRefused`.
