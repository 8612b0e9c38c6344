# One machine, after the new data path

[The manual](../docs/performance.md#one-machine) has the tables. Each group of runs had a fresh 32-core VM, and VMs differ by more than most changes gain.

| Runs | Commit |
|---|---|
| The comparison with Kafka Streams and 0.1.0 (`8501838`) | `b750e431` |
| `fleet` at 12.7 µs | Before the adaptive tick, with a tick of 12 ms and 7 partition loops |
| `fleet` at 11.0 µs, `json` and the idle cluster | With the adaptive tick at a threshold of 30 ms, and 7 loops; before the later work on the sandbox |
| `fleet` at 13.5 µs, the `zipf` trials, the overload and the frozen file system | The same with 9 loops and 6 GiB of history |
| The kill | [An earlier commit](heap-size.md#results) |

The benchmark of 0.1.0 has four generator threads, and drops overdue warm-up messages, which favors it.

## Each change

Only the total was measured in alternating runs. These are single runs, so only the first and the disk bytes exceed the noise.

| Change | Gain |
|---|---|
| [A jump table in the interpreter](interpreter-switch.md) | `fleet` at 400,000/s: 26.7 to 12.7 µs |
| [Merged deltas](message-chunks.md#merged-deltas) | 97 of 398 WAL bytes per `zipf` message. No CPU |
| [Congested partitions keep their frames](overload.md) | Under overload, the commit stage fell from 1,966 to 229 ms, and resident memory from 10.3 to 7.6 GiB |
| [The pause of merges, and a smaller log](merge-pause.md) | Not isolated; the log's size decides the rate on some hosts |
| A tick of 10 to 20 ms instead of 12 | **Not shown:** 11.0 and 13.5 µs against 12.7, on three VMs. Commits at a p99 of 14 to 45 ms kept it near 15 ms, so its threshold was then raised from 30 to 34 ms |
| 9 partition loops on 10 cores instead of 7 | The busiest loop was 75% busy near 4.5 million/s, against 92% at 4 million/s. Its cost at low rates is not known |

## Tried and not kept

| Option | Result |
|---|---|
| JIT speculation | 5.9 and 4.7 µs against 7.0 and 5.2, at 1 and 2 million `zipf` messages/s. It stays off, because [one tenant could stall every loop](tenant-isolation.md) |
| A tick of 9 ms, offset between the nodes | 6.0 and 5.2 µs in the same trials, and 3 ms less latency. Within the noise for CPU |
| Larger inlining limits, or the parallel collector | No difference that a one-thread benchmark on a busy machine could resolve |

## Why the goals are missed

A throwaway prototype took 2.0 µs at 6.4 million messages/s. It ran callbacks in place, wrote one record for a whole batch, and stored inputs as parity. Here each message passes through the general path
(staging, a checkpoint record, and the followers' applier on the leader), and the profile is flat: no method has over 6%. Half of the CPU cannot be removed in small steps.
The cause of the p99 of 56 to 117 ms at 4 million/s was not traced. Steal time was below 0.5% and the sync p99 12 ms, so the busiest key's loop is the suspect.
