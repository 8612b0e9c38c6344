# Which Kafka records belong to which stream

This describes release 0.2.0. [kafka-bindings-in-pawl](kafka-bindings-in-pawl.md) replaces it.

Three patches of the source's stream bindings each caused new bugs, so `BindingHistory` replaces their special cases with one rule.

**Invariant.** A stream's *original* is the stream itself or, after any number of restores, the one that was first backed up. For each Kafka partition and name,
a stream gets no record that was delivered under that name before its original was created. It gets every other record that its marks lack.

**How the start is known.** Before it delivers under a name, the source appends what the name refers to, with how far its records were delivered: a stream (its
own id and its original's), no stream, or unknown. Progress never moves back, so a reset or a second read changes no start.

| The stream | Starts |
|---|---|
| Has a listed original | Where that original did |
| Is new | At the current progress, or where an unknown period at the list's end began |
| Is restored from an unlisted original | At the first entry after the last stream with a lower id than the original's |
| Is the name's first in its cluster | Where the lost cluster's last stream did, or at 0 |

A period is unknown if the token does not reach the name, or if a released source had the partition. The source detects the latter by the copy of the checkpoint, to which only
this build adds a plus sign. The log's end at that time bounds what such a source has applied.

**Limits.** Where the order is unknown, the source delivers. So a stream can get the records of an unknown period, or a restored one that the source never saw the
dead letters, from before its creation. A released source that dies before its first save goes unnoticed.

**Test.** `StreamBindingsTest` runs 5,000 seeded histories of creations, restores, crashes, narrow tokens and rollbacks against a model that forgets nothing.
