# faults/01: a lost added partition ends every leader

- **Found by:** An independent, model-run test of faults.
- **How it showed:** An accepted loss undid `add-partitions` in the catalog, while an outbox still had messages for the new partition. Each node that led the sender exited.
- **Cause:** `LoopForwarding` assumed that the catalog has every partition that an outbox names. `LossTraces.checkLosses` indexed the losses by such a partition too.
- **Fix:** A link to an unknown partition is refused and retried, like any unreachable one. A sender with marks, receipts or waiting messages for a lost stream is held.
- **Cost:** None in normal operation.
- **Test:** `CatalogLossTest.senderToALostPartitionIsHeldAndEndsNoNode`.
