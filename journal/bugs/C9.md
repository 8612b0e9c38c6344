# The documents disagreed on what an open fences

Found by a model-run reading of the documents and the code.

**Symptom.** One page said that a named source fences its predecessor and needs every partition. Another said that it opens without an unavailable
partition, and does not fence there.

**Cause.** The first page was out of date.

**Fix.** Only the documents changed. Both promises cannot hold: a partition that the old producer reaches, and the new one does not, cannot learn of
the open. Fencing through the catalog would make every send depend on it. A partition fences in the same commit that returns its mark, and the new
producer sends nothing there before that, so each message still applies once.

**Cost and limits.** A caller that needs every partition fenced calls `NamedSource.getMarks`, which waits for all.

**No fix is possible.** The partition sees the same messages whether or not an open was made that cannot reach it, and must accept the old producer's in the second case. Only failing the open avoids that, and the
previous release promises that it succeeds.

**Test.** `NamedSourceTest.openFencesTheEarlierProducerInAnUnavailablePartition`, an expected failure.
