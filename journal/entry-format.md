# Execute, then log: the second entry format

## Problem

Four planned changes each needed something that the first format ruled out. Reading a prototype of the faster data path showed where: it had
to invent its own seeds, and its batch record raised the position by one however many messages it held.

| Planned | What format 1 did instead |
|---|---|
| Suspend a long callback while other tenants run | Logged the source mark before the first callback ran, so the entry could not be closed in between |
| Send a follower checkpoints without inputs | Kept each payload inside its record, and built a dead letter from it on every replica |
| Merge a key's deltas, or write a batch by column | Derived each seed from the checkpoint's byte offset, and each generation from the count of records |
| Forward messages | Had one list of texts, whose meaning depended on a trap flag |

## Decisions

**Callbacks write to buffers, and the message is logged after the last one.** Modules never share an instance, so none needs to see another's
changes. The bytes are copied as often as before. A checkpoint stores the age of its time relative to the entry, which is always 0 today, so that it can
be logged in a later entry than the one that was open when it started.

**Seeds.**

| Option | Bytes per callback | Verdict |
|---|---|---|
| Always store the seed | 8, against about 25 for a small checkpoint with its mark and key | Too costly |
| The entry's seed and the callback's index | 0 | A suspended callback does not know its entry or its index when it starts |
| Store the seed if the guest drew a value | 0, or 8 for guests that use randomness | Chosen. It is among the inputs, since only replay needs it |

**Positions rise by steps that records state.** An implicit rule (one per creation, reset or conversion) would be as independent of the encoding, but
could not express format 1, where every record counts. A step costs one byte, in records that are rare anyway. The header has the start position, and a
replica that is at another one stops instead of diverging.

**Inputs are a suffix.** The header has its offset, so an entry without inputs is a prefix of the entry, and replication can cut one without parsing it. A
trap copies its input into its effect. That stores a trapped payload twice, which is cheaper than making every dead letter depend on history.

**Format 1 is translated, not interpreted.** A second cursor would have put an interface or a branch into every field access of the hot path, for entries
that exist only until the first flush and in old history. The translation is one frozen class. A log written by 0.1.0 is a test resource, with the
generations and states that 0.1.0 answered.

## Cost

One thread ran a leader and a follower in memory, with a guest that changes 2 of 64 state bytes, 48-byte payloads and 5,000 keys. The figures are the best of 25 rounds of thread
CPU time per message, in three alternating runs on a busy machine. The new build also has the other changes of its round.

| Build | Leader, ns | Follower, ns | Entry bytes |
|---|---|---|---|
| 0.1.0 | 509, 493, 514 | 228, 235, 241 | 82.0 |
| Format 2 | 533, 893, 533 | 212, 375, 223 | 80.8 |

Both sides of the second new run were slow by the same factor, which suggests a busy sibling core. Otherwise the leader pays about 25 ns more, and each of its two followers about 17 ns less.

## What went wrong

- The first record of a new history epoch took its own step before the lost range was computed. With dense positions, the first lost generation was exactly that
  value, so a lost generation still matched. Format 1 had hidden this, because a subject record always came first.
- A timer on a version without `on_timer` now traps, and old history has such timers without a trap. Replay allows the missing export wherever the
  recorded callback did not trap.
