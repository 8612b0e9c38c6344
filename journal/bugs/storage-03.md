# Every partition kept its last entry

**Found by** an independent, model-run test of the storage. With 240 partitions, 227 messages with 2 MiB of outputs each ended a node.

**Cause.** The appliers' reusable views still pointed at the last entry. So did the intake's at the last frame, and the log cursors at the last chunk.

**Fix.** The views are cleared after each entry or turn. A leader keeps its write buffers only after an entry of up to 64 KiB, and an execution frees large ones at the end of the turn.

**Cost.** Larger entries allocate their buffers anew.

**Test.** `MemoryBoundsTest.aFollowerKeepsNoReferenceToAppliedEntries`.
