# J31: review of the changes to `RoutingTest`

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

An independent, model-run reading of the diffs found no weakened check.

| Commit | Change | Verdict |
|---|---|---|
| 243a10b | The fake cluster answers `CheckStream` | A repair of the mock. `StreamFinderTest.staleCopyDoesNotResolveANameToARemovedStream` covers the refusal |
| 243a10b | `BackgroundTasks` no longer restores the interrupt flag | Harmless: the wait still throws, and no storage code interrupts a thread |
| 243a10b | `FormatFixtureTest` allows 60 s for a dead letter's time | Only for format 2, which that commit added. Format 1 stays exact |
| 052cafb | One more send, and frame bounds of 3 to 501 | As strict |
| 0a2f466 | The backoff's lower bound fell from 1,200 to 950 ms | Acceptable. The jittered minimum is 300 + 450 + 675 ms today, so the bound is loose, but a refresher with no backoff takes 600 ms and fails it |
