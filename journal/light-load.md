# The tick under light load

## Problem

At 10,000 messages/s a message took 178 µs, against a floor of about 7. The tick was 0, so each burst paid for three WAL commits and a dozen wake-ups. No method had more than a few percent.

## Options

A tick from a tenth of the bytes, with different limits. One run each, on 6 CPUs, after [active partitions](active-partitions.md). Server µs per message, and p50 in ms.

| Longest interval | Java, 10,000/s | HTTP, 3,000 single messages/s | Rate of 16 HTTP clients that await each answer |
|---|---|---|---|
| None | 163; 3.7 | 1,029; 4.8 | 4,688 |
| 5 ms | 136; 5.7 | 818; 5.1 | 3,202 |
| 10 ms | 115; 8.8 | 637; 7.7 | 2,608 |
| 20 ms | 75; 14.0 | 510; 13.4 | 2,134 |

Only the whole interval halves the CPU, and it halves the rate of closed-loop clients. I expected 5 ms to be a good compromise; it has most of the harm and little of the gain. No threshold separates the two loads, since both
have about the same bytes and bursts. Pipelining on a connection does not either, because the HTTP gateway shares one. So `OpenLoopDetector` tries the tick, and withdraws it if the rate falls by 30%.

Its first version allowed a tick of 2 ms, which cost one modeled client 15% without being detected. It now starts only at half of the interval. `IntakeTickTest` fails in all four closed-loop cases when the detector always says yes.

## Results

Release 0.2.0 against this and all other changes of the time, alternately, three runs each. Four clusters ran at once on one 32-core machine and one disk, each of these on 6 CPUs, with a trivial guest and 20,000 keys.
Every state was verified. The timed parts were 3 to 8 s, and the JIT compiler's CPU is left out. At these rates wake-ups dominate, so compare ratios only.

| Path, per second | 0.2.0, µs | New, µs | Ratio of medians | p50 in ms, old and new | Worst p99 |
|---|---|---|---|---|---|
| Java, 10,000 | 195, 187, 173 | 76, 85, 82 | **0.44** | 3.8, 12.0 | 11, 24 |
| HTTP, 3,000 single | 1,164, 1,118, 1,111 | 453, 435, 532 | **0.40** | 2.7, 12.8 | 10, 24 |
| HTTP, 100,000 in hundreds | 27.1, 27.3, 20.9 | 23.6, 24.6, 23.9 | 0.88 | 29, 25 | 737, 255 |
| HTTP, 200,000 in thousands | 12.6, 12.1, 10.7 | 10.3, 11.4, 11.2 | 0.93 | 16, 22 | 33, 37 |
| Java reads, 3,000 | 881, 884, 872 | 509, 572, 539 | 0.61 | 1.7, 0.9 | 5.5, 6.0 |
| HTTP reads, 3,000 | 1,323, 1,262, 1,242 | 879, 863, 878 | 0.70 | 2.4, 1.2 | 6.6, 4.1 |
| Server-sent events, 30,000 | 61, 55, 52 | 43, 45, 47 | 0.82 | 10.9, 14.2 | 22, 26 |
| 200 producers, 20,000 | 80, 73, 64 | 70, 72, 71 | 0.98 | 13.4, 17.3 | 43, 34 |
| Java, 100 | 2,659, 2,473, 2,366 | 2,371, 2,242, 2,510 | 0.96 | 2.2, 2.1 | 8.5, 12.1 |

The 16 closed-loop clients sent 5,475, 5,529 and 5,833 a second before, and 5,571, 5,364 and 6,036 after. Only the first two rows reach the target of one half.

## Costs

- An open-loop load of a few thousand messages a second waits 8 to 10 ms longer, and so do the reads and closed-loop clients beside it, while they are under 30% of the bytes.
- A closed-loop load meets a trial of up to half a second, at intervals that double to a minute.
- Reads alone had a p50 of 10 ms after a load had ended, in 0.2.0 too: only batches updated the interval. It now ends 200 ms after the last batch. The table predates that.

About 200 lines added, with tests, and 10 deleted.

## Left alone

- **The cursor in each event.** Encoding it is 0.9% of that path's samples, and all event writing 3.5%. Omitting ids would break the promise that any event can be resumed from.
- **Capturing lambdas** are 3% of `zipf` and 5% of `fleet`, with no site above 0.5%. Regrowing buffers are 1% and 0.8%.
- **The WAL** opens its segment for each commit, which is 3 to 4% of a light load.
- **The HTTP gateway's hand-offs** (network thread, virtual thread, producer, client's thread, socket) are now most of a single message. The Kafka source and sink were not profiled.
