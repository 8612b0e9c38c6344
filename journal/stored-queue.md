# One stored queue for outputs, dead letters and wake-ups

## The problem

Release 0.1.0 kept an index entry in memory for every retained output, dead letter and wake-up, on every replica, and read them all at each start.
So the heap grew with stored data: the default quotas let one tenant hold about 10 million small outputs and 5 million timers. Outputs and
wake-ups also had separate code for the same job, which is to order rows, track changes between flushes, and load them.

## Constraints

- A follower should apply a record without reading the store. `apply` may wait for a read, but only after a pass over the whole entry, and that
  pass would cost every entry of a partition that has a backlog.
- The log of 0.1.0 has trims and removals that carry no size, and must still apply.
- The bodies of 0.1.0 should not move, since a backlog can be gigabytes.
- Outputs are read both by stream and for all streams, in order of sequence.

## Options for the rows

These were compared on paper, not measured.

| Option | Why not, or why |
|---|---|
| One row per output, by stream and sequence; a trim is one range deletion | A page for all streams needs a seek in each of thousands of streams. Every body of 0.1.0 would have to move |
| The same, with an index by sequence that is deleted by range | One stream whose `default` subscription is never read pins the index rows of all others |
| The trim record lists the sequences that it drops | Several bytes of log per output, and 0.1.0's records lack the list |
| **Keep both tables of 0.1.0, and add an index by stream** | Chosen. It costs a third row of about 15 bytes for each output that outlives a flush. The migration only adds rows |

A trim record releases outputs at once, and reads skip them from then on. Each replica deletes the rows as it loads them, and lowers the stream's
usage as it goes. So the backlog counter of a follower can lag by a few reads, but it always matches the rows of its own flush. The leader trims
only what it has loaded, so its counter is exact, and it answers a commit when the trim is complete.

## Wake-ups

The first plan was one queue for the partition, ordered by time. A tenant whose timers are paused by a quota would fill its window with due entries
and hide those of every other tenant, and dropping a module would need a scan. One queue per module keeps 0.1.0's key, so nothing migrates. The
scheduler now gets one task per module instead of one per due timer, which also bounds that memory.

## The bounds

After a flush a queue keeps its first 16 entries. A load reads 256 bytes, and 16 times as much each further time, up to 64 KiB. A partition whose
unflushed changes are over its budget requests a flush, and its loads wait for it, which stops a large trim from filling the heap with deletions.

The first budget was 128 MiB for each partition, and was tested with one partition. A node with `memory-mib=1024` and 21 partitions stored 8 million
outputs, within one tenant's default quota, and then ran out of heap when their stream was removed: every partition loaded all its entries at once.
The partitions of a loop now share one limit, a quarter of the instances' budget. Above it, those that hold more than an equal share flush. A fixed
share for each partition would be simpler, but would make one busy partition flush often while memory is free.

## What it costs

One replica applied a log of 200,000 messages from memory. These are the ranges of five alternating runs, in CPU time per message, each the best of
25 passes, on a 32-core VM with a load average of about 30. The new figures include entry format 2.

| Each message | 0.1.0 | With the stored queue |
|---|---|---|
| Emits one output, and a commit follows every 5,000 | 381 to 679 ns | 486 to 798 ns |
| Moves its instance's wake-up | 583 to 688 ns | 477 to 838 ns |

The noise is large, but an output probably costs about 0.1 µs more: it enters and leaves two red-black trees, where it used two array lists. A wake-up
uses one tree instead of two. Messages that do neither run none of this code. Encoding an output's body straight from the log saved too little to
measure. If outputs come to matter in a profile, give the window a sorted list of blocks, which appends and removes at its ends in constant time.
