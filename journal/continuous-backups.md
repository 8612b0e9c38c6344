# Continuous backups

## The problem

A lost cluster loses everything since its last backup. Each `backup create` read every partition, and read every pack of the previous backup back to check it, however little had changed.

## Options

| Option | Verdict |
|---|---|
| Skip a partition whose history epoch, applied index and revision of definitions equal those of the last cut | Chosen. It is exact, and changes no format, since the follower keeps the versions in memory |
| Do not read back packs that this process has just written | Chosen. A deleted pack still fails the backup, and the next one verifies everything |
| Compare digests of pieces on the nodes | Saves only the network, and moves the hashing onto the nodes |
| Read only the store's newer runs, or ship the log | Finer than a partition, but needs a format of deltas, and a restore that merges them |

The last two were not built. At 400,000 messages a second on 2 million instances, nearly every instance changes within an interval of 30 s, so no finer unit would read less. A finer one would help where a few busy instances share partitions with many idle ones; that is still read whole.

A skipped partition counts as a reuse of its packs. Otherwise a partition that goes idle after an erasure would keep the erased bytes in a shared pack for ever.

The nodes export the age, not the follower, so that the figure keeps rising when the follower is dead.

The figures are in [the guide](../docs/backups.md#speed).
Under that workload every partition changes, so the gain of skipping is not in them. Neither it, nor that of unread packs, nor that of giving `pawl backup` the optimizing compiler, was measured by itself.
