# Repairs beside intake

## Problem

Six 4-core machines in three zones carry `fleet` at 400,000 messages/s, and one loses power ([setup](separate-machines-2.md)). After 25 s its zone's other node receives 120 replicas,
or 1.1 GB of state. During that repair, keys stalled for longer than at the power loss itself.

The stage times put the delay in the leaders' intake queues, not in the network. A snapshot was as old as the last flush, 11 s on average, so each leader then read that
much of the partition's log back from the WAL (0.2 to 0.3 cores, in small reads), and the receiver replayed it on cold instances.

## Options

Three clusters ran each variant once, in rotating order, with pinned threads. Every run verified.

| Variant | Worst window's p99 in the repair, ms | Longest stall in it, ms | Copying takes, s |
|---|---|---|---|
| The last flush, and then the log | 1,442, 802, 1,765 | 2,537, 1,920, 2,746 | 27, 18, 22 |
| **A flush first, and the later entries from memory** | 184, 130, 160 | 609, 289, 375 | 16, 13, 16 |
| Also chunks of 256 KiB instead of 1 MiB, at a rate that halves after each late answer | 215, 109, 183 | 505, 355, 437 | 26, 28, 31 |
