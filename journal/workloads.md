# Workloads, and how a run is checked

The problem: generate millions of messages per second on a few cores, beside the servers, and still check every answer of a run of 100 million
messages in seconds. The workloads must also be as hard as they claim: real guest logic, incompressible data, and modules that differ in code.

Timings here were taken on a 32-core machine under other load, so they are rough.

## The check

| Option | Verdict |
|---|---|
| Record every sent message, and replay the record | 20 GB for 100 million fleet messages. Not built |
| Run the guests again in the sandbox | Shares the interpreter with the system under test, so an interpreter bug cancels out, and costs what the servers spent. Used only in a test, to cross-check the model |
| A digest in the state, and a full replay of sampled keys | Cheap, but it checks neither most outputs nor the other bytes of a 64 KiB state |
| **Regenerate every payload, and apply it to a Java model** | 330 ns per fleet message, 60 ns for `zipf`, 530 ns for `rewrite`: about 33 core-seconds per 100 million fleet messages. Chosen |

A payload is a function of (seed, key, ordinal), so the sender keeps only a counter per key. That forced two choices:

- The intended send time has to travel in the payload, to time the alert, but it is no function of the ordinal. The guest copies it to the end of its
  output and keeps it out of the state, and the checker ignores the last 8 bytes of an output.
- A detector's state forgets: a lost report usually leaves the same final state as the full input. So the state also has an order-sensitive digest of
  all payloads. Without it, the check could not fail for most lost or repeated messages.

`CheckerTest` loses, repeats and reorders messages and outputs, and expects a mismatch each time.

## Real logic and incompressible bytes conflict

Telemetry is very compressible: times, levels and positions barely change. The payload and the detector's state are therefore XORed with masks, from a
nonce and from the digest. This also makes each callback change all 32 bytes of the state's header, where the plain detectors change a few.

A test deflates 500 payloads and states. It found that `zipf` payloads shrank by 4.5%: the send time was masked with a word of the same payload, so its
zero high bytes made a copy of that word. The mask is now a multiple of the word.

## Instructions per callback

Counted with an execution listener in Chicory's interpreter, over 5,000 callbacks:

| Guest | First version | Now |
|---|---|---|
| Fuel theft | 895 | 895 |
| Driver fatigue | 1,510 | 1,100 |
| Route deviation | 980 | 980 |
| `zipf` | 132 | about the same |

The first steering scan compiled to branch-free code of about 40 instructions per sample. Skipping still samples and unrolling brought the mean of the
three to 990. No guest has a padding loop. A first test bounded the sandbox's fuel instead, and broke when the interpreter began to fuse
instructions (736 fuel for 895 instructions); the test now counts Wasm instructions in Chicory.

The fatigue detector sets its timer on every message. A watchdog that re-arms only when it fires would remove a timer change from a third of the
checkpoints. It was rejected: in a short run no watchdog would ever fire, so the benchmark would hide the cost that a real fleet pays.

## Modules that differ in code

The benchmark must run without a compiler. Each fleet guest is linked with one function last, and the generator replaces that body with 8 to 16 random
invertible operations, which the model interprets too. Patching only the memory section to 17 pages was the first idea; instead there is a second build
of each guest with a 1 MiB stack, so that the addresses in use are where Rust's would be.

## The generator's cost

Choosing a key and writing a payload takes 100 ns for `fleet`, where keys rotate through arrays in order. For `zipf` it took 270 ns, although the payload
is smaller: every draw missed the cache in an 8 MB alias table, and then mispredicted a branch on the result. Drawing 256 keys at a time lets the misses
overlap, and gave 140 ns.

Each sending thread has its own producer, selector and share of the rate. The first version divided tenants among the threads, so every producer sent to
every partition: four producers, 240 partitions and a 5 ms linger make 192,000 frames/s. Now each thread owns whole partitions, which makes 48,000.

## Subscriptions on a shared cluster

An all-tenant subscription can replace every stream's `default` one. On a cluster with real tenants, that would let the benchmark discard their unread
alerts. So it deletes only the `default` subscriptions of its own streams, at one more catalog change per tenant.

## What the first runs showed

Three nodes, at most 200,000 keys and 20 s, with a load average of 15 to 80 from other work. All five workloads and all four faults verified. The
latencies only show where to look:

- The search for the maximum began at 400,000 messages/s. On cold nodes both attempts can fail, which caps the search there for good. It now begins at
  50,000 and doubles.
- A short run with a fault has no window left to judge, and printed "0 of 2 windows slow". It now reports how many windows it checked.
- With `hostile-tenant` on fresh nodes, p99 rose from about 25 ms to 530 and 660 ms, mostly in the window of the onset. On nodes that had seen that
  tenant before, it rose from 10 to 24 ms. A profile has samples of the dispatch loop in the JVM's bytecode interpreter at the onset, which suggests
  deoptimization; the sandbox alone, on one thread, paused for at most 12 ms. The cause is not established.
- The client process used 6 to 8 us of CPU per message at 400,000 messages/s. Generating is 0.1 us of that. With 240 partitions and a 5 ms linger a frame
  holds 8 messages, so the cost of frames, wake-ups and the consumer's 4,000 reads/s probably dominates, and should shrink per message as the rate rises.
