# Named sources beside an unavailable partition

**Problem.** An open asked partition 1 for an epoch, and then waited for every partition. So one unavailable partition stopped all of a source's keys. Marks could be neither listed nor deleted,
although they count against a quota.

## Opening

The options were compared on paper.

| Option | Verdict |
|---|---|
| Open each partition at its first message | Rejected. Release 0.1.0 promises that an open fences the earlier producer, and `pawl send` compares its input with the marks before it sends anything |
| Order the opens on a majority of three partitions that the name selects | The first plan. It is not needed: each partition fences and returns its mark in one commit, so no message applies twice even if two producers reach disjoint partitions |
| Ask all, go on without those that take over 2 s, and open these at their first message | Chosen. A healthy cluster behaves as before |

Messages for an unopened partition cannot be encoded, since each names its predecessor. They wait in `DeferredSends`. One that times out there keeps its position, or a later one would move the mark past it.

The Kafka source's group open still needs every partition. It must see all history epochs and marks before it sends, to notice an accepted loss or a recreated topic.

## Names

Partitions stored only a name's hash. A name in the catalog would make every open depend on the catalog's leader, and a name in each mark would multiply the memory of the Kafka source's marks.
So a partition has one bounded table of names by hash, shared by its streams, and a source puts its name into two partitions. A name that does not fit is left out, which affects only the listing.

## Deleting

A delayed copy of a delete must not drop the marks of a later source with that name, whose retries would then apply twice. So a delete first opens the source, and then drops only marks with that very epoch.
