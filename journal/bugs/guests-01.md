# guests/01: truncating a sparse array left elements behind

- **Found by** an independent, model-run test of sequences of built-in operations against Node.js.
- **Showed as** totals of 24 and 36 instead of 24 and 24, after `litersByMinute.length = 0`.
- **Cause.** QuickJS's `set_array_length` walks the properties by index while it deletes them. A deletion compacts them once half are gone, and the walk then skipped those that had moved.
- **Fix.** In [the fourth engine](../fourth-script-engine.md), the walk starts again after a compaction. Each halves the properties, so it stays linear. QuickJS's own fix adds a second function for deleting, and needs a later layout of shapes.
- **Cost.** A script gets it when it is deployed again.
- **Test.** `ScriptConformanceTest.edgeCasesMatchNode`, with arrays of 9, 24 and 200 elements, and one that is not configurable.
