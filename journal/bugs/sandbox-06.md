# A request was decoded without bounds before it was authorized

**Found by** an independent, model-run test of the sandbox and tenant isolation. 13 frames from a `send` token, each with 4 million empty list elements, ended nodes.

**Cause.** The role was checked on the decoded request, and an element of 2 bytes takes about 100 in memory.

**Fix.** `Frames.decodeRequest` checks the role once it has read the request's name, and limits the elements of all its lists.

**Cost.** None for the clients of this project. A cluster-wide administrator may still send a million elements.

**Test.** `RequestDecodingTest`.
