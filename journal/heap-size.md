# A heap that is resident only as far as it is used

## Problem

Page faults inside a collection made it [ten times longer](tail-latency.md), so nodes pre-touched their whole heap. A node kept 14.5 GiB resident for 2.4 GB of
instances, and mapping it stalled the machine's other nodes for 1.1 to 2.3 s at each restart.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A smaller default `memory-mib` | Evicts instances that the machine has room for |
| A small initial heap that G1 expands | It expands inside a pause, and takes the page faults there |
| No pre-touching | The same page faults, and G1 still lets garbage fill the old generation before it marks |
| Allocating large arrays to touch free regions | Zeroing them delays safepoints |
| **Map pages from a background thread, and start marking by growth** | Relies, for speed only, on G1 taking old regions from the heap's start and young ones from its end |

`HeapPrefaulter` keeps up to 256 MiB mapped beyond each generation, with `madvise(MADV_POPULATE_WRITE)`, which changes no content and blocks no safepoint.
`CollectionTrigger` starts a concurrent cycle when the old generation has grown by a quarter over its lowest size since the last.

## Results

One run on a 32-core VM with 0.7 to 4.4% steal time, which also had the intake tick, the pipelined WAL and inputs on two replicas:

```sh
pawl bench --rate 400000 --warm-up 6s --duration 54s --fault kill
```

The longest stall was 257 ms at the kill and 173 ms after the restart, and the node listened 1.1 s after its JVM started. The restart's window had a p99 of 115 ms,
with a sync p99 of 41 ms, so that is the disk and not uncompiled code: the execution stage's p99 stayed between 4 and 6 ms throughout.

**The goal of 6 GiB was missed in this run:** the peak was 7.2 GiB a node. The heap held 3.6 to 5.1 GB after collections, the young generation adds 1 GB, and while a
peer is behind, the entry caches may add 1.75 GB. While instances are created or loaded, young pauses reach 45 to 86 ms, copying about 100 MB each.

Without a fault (`--warm-up 15s --duration 10s`, at 3433ef7), the peak was 6.03 GiB a node.
