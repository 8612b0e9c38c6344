# Reads reuse a stream's id

Each read of an instance first asked the catalog's leader for the stream's id, which costs a second round of confirmation, on one loop for the whole cluster.

`StreamFinder.readStream` tries the id that the same token resolved within the last second. Ids are never reused, and a removal, or the creation of a namesake, succeeds only after every partition refuses the old id. A refusal
causes a lookup, so errors stay the same. HTTP sends rely on the same rule.

A cache without an age was rejected: a partition that has missed a removal with an unknown outcome would serve the old state for as long as it is cut off. One second is less than the 2 s after which that outcome is reported, and
the age is checked after the answer too. A read that overlaps a removal may still see the old stream, for at most that second, even if another client's lookup has already missed it. Only reads use the cache; changes still ask.

At 1,000 reads/s on 2 CPUs, in single runs, a read went from 943 to 448 µs of server CPU, and its p50 from 2.6 to 0.7 ms. That includes the count of tasks in [active partitions](active-partitions.md). [Repeated runs](light-load.md#results) gave
0.61 of release 0.2.0 in Java, and 0.70 over HTTP. The rest is the partition's own confirmation. A stream that is read less than once a second gains nothing. `StreamFinderTest` covers a replaced, a removed and an expired stream.

## Every read has a lookup

That second broke the promise of linearizable reads ([suspects/08](bugs/suspects-08.md)).

| Option, on paper | Verdict |
|---|---|
| Delete the cache | Exact, but a read takes two round trips again, and each loads the catalog's loop |
| Hold a stream before its removal | No cost per read. But a tenant's removal would hold all of its streams at once, and a removal beside a dead partition would need leases on the ids |
| **Read the last id during the lookup, and keep the result only if they agree** | Chosen. One round trip, and no age |

Reads of one name share the next lookup (`StreamLookups`), so a client has at most one in flight for it, whatever its rate. At a low rate, the CPU that the cache had saved is spent again.
As for any lookup, a client that cannot reach the catalog's leader falls back on a node's copy and a partition, which may both lack a removal that has not succeeded yet ([unfinished-removal](bugs/unfinished-removal.md)).
This was not measured again: an attempt on a busy machine gave no usable figures. The figures above are the best estimate of that CPU time.
