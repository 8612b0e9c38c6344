# Usage totals

The metrics count on the leader, before the commit, and start again with each process. So none of 40 tenants had an exact count.

| Option | Verdict |
|---|---|
| Log the leader's counters now and then | Rejected: a crash loses the last interval |
| Fuel in each checkpoint, added up as it is applied | Rejected: every replica would look up a stream for every message, also when one stream has them all |
| One record per stream and entry | Chosen: 64 direct-mapped sums in the leader, appended when a slot changes its stream or the entry closes |

A record takes about 8 bytes. The totals are kept per stream, not per tenant, because `tenant usage` has a row per stream. They are a table of their own, since a stream's row goes with the stream.
The cost on `fleet`, where most streams have one message in an entry, was not measured by itself.
