# budgets11/02: hostile tenants exhaust the heap of a node with the documented minimum of memory

- **Found by:** An independent, model-run test of the memory budgets.
- **How it showed:** On three nodes with `memory-mib=2560`, 2 loops and 240 partitions, many tenants drove their quotas and the pools to refusal at once. One node exited with `OutOfMemoryError`. That happened in one of three runs at this size, each with a different set of loads, on an overloaded machine.
- **Cause:** Not isolated. `HeapPlan.getWorkBytes` omits the pools of HTTP event streams and of connections. An event stream is sized at 64 KiB, but starts a read of every partition. Heap histograms of overloaded nodes had 370,000 to 550,000 live client calls, about 490 MiB for 2,681 event streams, and 450,000 cancelled calls were still referenced after their streams had closed. Loads of event streams alone passed.
- **Fix:** None was tried; it was found just before the release.
- **Test:** It has none, not even an expected failure. It showed once, and a test of the suspected cause would not show that this cause ends a node.
