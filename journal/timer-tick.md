# Timers that fire, forwarding, and cold states

## Timers

With 200,000 timers that each repeat every second, each of 63 partitions had a few due in every millisecond, and committed and replicated an entry for them. In a profile of 0.2.0's design, the callbacks with their records took about 40%,
and turns, sockets and the WAL the rest. So a loop that handles 2,000 wake-ups a second now handles them at multiples of 20 ms (`TimerTick`). A timer is then up to 20 ms late, and one that keeps setting itself in the past fires 50 times a second.

Three nodes ran on 6 CPUs of a busy machine. The figures are server µs per firing, without the JIT's threads.

| Build | Runs |
|---|---|
| 0.2.0 | 12.7; 14.1; 11.7. In the first two, the store's threads took 1.9 and 2.8, probably to delete an earlier load's outputs |
| Before the tick, under a profiler | 13.2 |
| With the tick | 9.5; 8.6; 9.8, alternating with 0.2.0 |

On 2 CPUs with 50,000 timers, it was 16.4, 16.8 and 13.7 against 0.2.0's 16.3, 17.2 and 16.5. The JIT had not finished there, and saturated CPUs make batches by themselves.

**The target of half is missed.** With a tick of 10 ms, the tree of wake-ups took 15% of a profile, the check for a stalled partition 4%, and allocations of lambdas 5%. None of those was changed.

`TimerTickTest` checks that few timers fire on time, and that many take few entries and never fire early.

## Forwarding: not improved

100,000 messages/s that each forward one took 29 µs under a profiler, for both stages. The profile is flat. A stream with a slice in each of 63 partitions has 3,969 links, so each gets 25 messages a second, and a frame has about one.
Each message then pays for a queue, a delivery, a frame, an answer, a receipt and a trim, and no delay that users would accept fills a frame. Narrower streams have fewer links. Frames and answers for a pair of loops, instead of a pair of partitions, would save the sockets' part; neither was measured.

## States that are mostly not in memory: not improved

With 350,000 states of 1 KiB, 32 MiB for instances and 20,000 messages/s, the store took 96 of 200 µs under a profiler, and a message wrote 10 KB.

| Part | Share of the profile |
|---|---|
| Followers read the rows that their [cold deltas](cold-deltas.md) change | 15% |
| Flushes, besides that | 6% |
| The leader's loads, with their wake-ups and the opening of files | 17% |
| Merges | 10% |

All but the loads follow from writing a whole row to change 32 bytes, so only deltas as rows of the store would come near the floor. That changes the format of runs, and was not tried. `pawl bench --workload cold` is the load for it.
