# Baseline

Commit `0f727accfffdcb1487ce36bf031f94e884622f82`, tagged `baseline`, is the first that runs the main job end to end with `pawl demo`.
It is untuned. Later versions are measured against it.

`pawl bench --workload fleet --nodes 3 --rate 400000 --duration 20s`: 2 million instances, on an otherwise idle 32-core AMD EPYC VM with one
virtual disk. All three runs verified.

| Run | Acknowledged/s | CPU µs per message | Ack p50 / p99 | Disk bytes per message, all replicas | Resident, 3 nodes |
|---|---|---|---|---|---|
| 1 | 371,108 | 24.6 | 7.4 s / 12.3 s | 2,442 | 37 GB |
| 2 | 248,379 | 27.4 | 3.1 s / 13.8 s | 3,550 | 41 GB |
| 3 | 212,749 | 25.6 | 6.0 s / 16.8 s | 3,206 | 41 GB |

**The baseline does not hold 400,000 messages/s on that VM.** `--rate max` on its parent 68228aa, which has the same data path, was stopped after 150 s
in each of three runs. The highest 5 s trials that passed were at 325,000, 237,500 and 400,000 messages/s. In the first two runs the confirming 10 s
runs then failed at 325,000 and 201,875, so the sustained maximum is lower, and was not found.

[first-tuning.md](first-tuning.md) has the causes and the first changes.
