# Source epochs without a wall clock

**Problem.** A partition forgets an ephemeral source's mark after a while, so it must refuse a retry that is older than that. In 0.1.0 a message
carried the client's estimate of the nodes' wall clock, and the partition compared it with its recorded time, which never decreases. After all clocks
jumped an hour ahead and were corrected, every new source looked an hour old and failed with `SOURCE_EXPIRED`. The jump also expired every mark and
idempotency key at once.

| Option | Verdict |
|---|---|
| Keep wall time, and let a refusal tell the client the partition's time | Sends work again, but a jump still expires keys early, so a repeat applies twice |
| One epoch for the cluster, ticked by the catalog | Comparable everywhere, but an idle cluster would write for ever, and a partition with a stale catalog would stamp marks too low |
| Clients push a logical clock from partition to partition | One tenant could push it to the maximum, so it needs a floor per stream and a second stamp per mark |
| **Each partition logs the time that its leaders measure monotonically, and issues that as the epoch** | Chosen |

None of the others was built.

Every entry carries the partition's elapsed time. A new leader continues from the logged value, so the time never decreases and never runs faster than
real time. It stands still during an outage, which is what a retry needs. Safety uses only its order: an epoch is a committed value, a mark is stamped with the
value at which its message applied, and both expire at the same distance. So a message whose mark is gone has an expired epoch.

**Only the first message of a chain needs an epoch.** Every later one names a predecessor, and cannot apply without the mark. That removed the epoch from the
client's per-message path: a batch that starts a chain is stamped once, before its first transmission. The first plan was to send without an epoch and learn it
from the refusal. It fails when that answer is lost, because the client then cannot tell whether the message applied. So the client asks first, and caches the
answer for 5 minutes. A producer that was idle for longer waits for one more commit.

## Idempotency keys

A key is claimed in one partition and its messages go to others, whose elapsed times are not comparable.

- The first guess was to return the claim's age, and subtract it from each partition's epoch. That is unsafe. If the claim's partition was down for 8 minutes, a
  repeat at minute 9 looks 1 minute old, and if it is then delayed until the marks expire, it applies twice.
- Storing each partition's epoch in the claim is exact, but makes a claim a row of up to 4,096 values instead of a 32-byte mark.
- **Chosen:** the first attempt uses epochs that were issued before its claim. A repeat asks for current ones, and goes back by the whole promised 10 minutes and a margin.
  Marks are kept for 12 minutes instead of 11, which leaves every repeat a minute for its delivery, and lowers the rate that the default source quota allows by 8%.

## Named sources

Their epochs only order the opens. Partition 1 issues them, so a later open has a higher one than the delayed requests of a producer that has died. Raising
each partition's epoch by one on every open would let such a request fence the living producer.

## Migration, and lost data

The elapsed time of a format 1 entry or header is its recorded time, so 0.1.0's marks and claims keep their age and need no rewriting. After an accepted loss the
elapsed time may go back with the marks. A partition then refuses an epoch that is ahead of it, since the mark would be stamped below the epoch.
