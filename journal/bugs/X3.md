# An HTTP target in absolute form got 404

**Found by** a model-run check of the HTTP API. RFC 9112, section 3.2.2, requires a server to accept one.

**Cause.** The scheme and authority were taken as part of the path.

**Fix.** They are removed before the path is decoded.

**Cost.** None.

**Test.** `HttpWireTest.aTargetInAbsoluteFormIsServed`.
