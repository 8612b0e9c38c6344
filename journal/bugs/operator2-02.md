# operator2/02: a warm-up froze random values

**Found by.** An independent, model-run test of the operator's tools and the SDKs.

**Symptom.** After a warm-up, 200 callbacks drew one distinct value from AssemblyScript's `Math.random()` and from Go's `math/rand.Read`.

**Cause.** AssemblyScript asks for a seed only once, and Go keeps the unused bytes of a draw. The image held both.

**Fix.** At the new execution level, the warm-up ends before the message that calls `env.seed`. A hook in the SDK would have needed a new build, and the flag that records the seed is private. The Go SDK alternates between two generators, and empties the other's buffer at each draw.

**Cost.** Such an AssemblyScript module is initialized twice, and loses the rest of its warm-up. A Go module must be built again.

**Test.** `InitializationTest.warmUpEndsBeforeTheMessageThatDrawsASeed`, and `sdk/tests/main.go` in `bin/test-sdks`.
