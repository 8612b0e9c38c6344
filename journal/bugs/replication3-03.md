# A second node repaired only 16 partitions

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** After an accepted loss of two of three nodes and one `node add`, the other partitions refused all requests.
- **Cause.** Each target still had a dead node, so no move settled, and the first 16 used up the new node's limit.
- **Fix.** A move of a reduced group does not count while a node of its target is down.
- **Cost and limits.** Such moves all start at once; only the sender's catch-up throttle limits them.
- **Test.** `DataLossTest.secondNodeRepairsMorePartitionsThanItsMoveLimit`.
