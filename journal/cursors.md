# Cursors that never skip

## The problem

A reader must get every output after its cursor, or `CURSOR_EXPIRED`. Release 0.1.0 broke that in four ways.

1. A consumer's cursor said "the stored cursor" for each partition that had not answered yet. The first event ids of a stream had that value for
   most partitions, so they meant something else after each commit.
2. Streams are trimmed one by one, so a new reader of all streams starts before outputs that are gone. To let it go on, any cursor at or above
   the subscription's own was accepted. A subscription that is created again has cursor 0, which accepted every old cursor.
3. A long poll checked its cursor when it arrived, but not when it was answered.
4. After an accepted loss, sequences and generations were issued again.

## The start of a consumer

Each page now names the cursor that it started from, and `getCursor` waits for the first page of every partition. Waiting without a limit would let
one partition that is down hold back the alerts of all others. So after 5 s the cursor says 0 for a silent partition. Resuming from it repeats
outputs or expires, but cannot skip. A separate request for the start was rejected, because a commit between it and the first read would
fail a reader that had no cursor at all.

## All streams

Putting the subscription's id into the cursor would fix the second case, but would refuse a cursor that has missed nothing, and would leave a reader
without a subscription failing on its second page. Instead each stream stores the log position of its last trim, and a cursor carries the position at
which it was last checked. It has expired if some stream was trimmed past it after that position. This is exact. The extra numbers are in the
cursor only while it is below the partition's last trimmed output.

## History epochs

A generation is a JSON number, so its epoch has to be inside 53 bits anyway. The counters therefore jump to `epoch << 22` at the start of an epoch,
and the partition stores the range that it skipped. Cursors, output ids, dead letter ids and generations then keep their form, and those of
epoch 0 keep their values. A separate epoch field in each would have changed four formats, and would still have needed the stored ranges.

An epoch is a count of seconds, so this assumes that a partition averages fewer than 4 million records or outputs per second between two overrides.

That alone was not enough. A leader that crashes can hold records that it never replicated, and its successor numbers other outputs from the same
point. If the crashed leader's disk is the only one that survives, both sets have the same ids. So every term skips 2^20 values. Ids are no longer
dense, which nothing promised. One case remains: a leader that crashes before even its first record is replicated skips to the same value as its successor.

## Slow readers of an event stream

A write that took 30 s closed the stream, and no `problem` event can reach a reader that is not reading. Any longer timeout would still cut off a reader
that makes steady progress, because the kernel accepts more only when a third of its buffer is free. So a stream now waits while its token is valid.

The first fix removed only Pawl's own timeout, and passed a test on a fake channel. On a real cluster a reader that paused for 40 s was still reset:
`TCP_USER_TIMEOUT`, which every accepted socket has, also counts the time for which the peer's window is closed. An event stream now turns it off, and
the test uses a real socket. The price is that a reader whose machine vanishes holds its stream until the kernel's retransmissions end, about 15 minutes.
