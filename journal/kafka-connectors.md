# Exactly once between Kafka and Pawl

The problem: Kafka's offset commit and Pawl's acknowledgement are two commits in two systems, and so are a Kafka transaction and a
subscription commit. In each direction, one side has to be the authority, and the other may only lag. The choices below were made by
reasoning and checked by `KafkaConnectorTest`. Throughput has not been measured.

## Source: Pawl's marks are the authority

There is one named source per group, Kafka partition and stream, with offsets as sequences. A stale process that opens a source after the
rightful owner fences it, so `SOURCE_FENCED` is retried like any other failure: back off, open again, and resume from the marks. One
recovery path serves quotas, outages and fencing. Its cost is one request per Pawl partition per retry, at most every 5 s once backed off.

| Detecting a recreated topic | Verdict |
|---|---|
| A checksum of the content, as in `pawl send` | Shows only when the new topic reaches the mark; until then its records count as duplicates. Compaction of the marked record looks like a mismatch |
| The topic id in the offset's metadata | Not enough alone: Kafka deletes a topic's offsets with the topic. Kept for a commit that races with the recreation |
| The topic id as every message's checksum | Chosen: every mark shows it at open. It cannot see an unclean leader election, which a content checksum could |

A trap found while designing: record 5 has no stream and its dead letter is in flight; the stream is created; record 10 is applied; the
process dies. After the restart, record 5 is routable and below the mark, so it would vanish. Dead letters are therefore flushed before a
sender takes its next step.

## Sink: the Kafka transaction is the authority

The cursor could be the metadata of a group offset, through `sendOffsetsToTransaction`. That is limited to 4 KiB by default and expires
with an idle group, so it goes to a compacted topic instead. Each sink has its own, since another sink's open transaction would hold back a
`read_committed` reader of a shared one. At startup the sink reads up to the high watermark, not the last stable offset, which can still be
before a committed transaction whose marker has not been written.

## What testing found

- A sink whose output Kafka refused did not exit, and logged nothing: it was still in `KafkaProducer.close()` 15 s later. It now closes with a
  zero timeout.
- The first end-to-end test still passed when the sink ignored its stored cursor, because a kill rarely falls between the two commits. The
  restarted sink now reads a subscription that has committed nothing, and that mutation fails, as does a new source name for each open.
