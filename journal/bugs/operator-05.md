# The upgrade from 0.1.0 exhausted the heap with a large backlog

**Found by** an independent, model-run test of the operator's tools. With 7.5 million unread outputs, all nodes exited at every start.

**Cause.** The conversion built the indexes by stream of all partitions in memory, before any flush.

**Fix.** The load waits for flushes at the budget for queues. Those write only the new rows, and the header keeps format 1 until the load is complete.
A conversion that starts again first deletes the earlier one's rows, because the removal of an unflushed entry would leave its stored row behind.

**Cost.** Tables are loaded in reads of 16 KiB instead of 256 KiB.

**Test.** `Format1ConversionTest`.
