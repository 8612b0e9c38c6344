# X1: the simulator's linearizability check did not end

**Found by** a long run of `pawl verify simulate` at b222fc28. Seeds 700635 and 700787 never ended, or exhausted the heap. The search got no further than a
`ListTokens` and a `ListSubscriptions` answer, so it was unknown whether the catalog had answered wrongly.

**Both answers are true.** The jars of b222fc28, with only the search replaced and the model unchanged, find an order for every call of both seeds:

| Seed | Calls | Of unknown outcome | Of those, applied in the order | Configurations visited |
|---|---|---|---|---|
| 700635 | 645 | 56 | 8 | 13,396 |
| 700787 | 567 | 44 | 10 | 8,748 |

Both seeds then pass all other checks.

**Cause.** The search was depth-first and unbounded. After an early wrong choice, it tried every subset of the later unknown calls before it revised that choice.

**Fix.** The search is best-first. It prefers long orders with few unknown calls beyond those of the longest order so far, and omits none. After 200,000
configurations it stops, and the seed fails `ANSWERS_ARE_TRUE` with the first unexplained call.

**Cost.** A wrong answer after many unknown calls is reported as a search that stopped, not as a proof. A true history that needs more configurations also fails.

**Tried.** Ordering by the count of extra unknown calls alone also ends, but needs 112,361 configurations for seed 700635.

**Tests.** `LinearizabilityCheckerTest.findsAnEarlyUnknownCallBehindManyIrrelevantOnes` and `searchThatReachesItsLimitThrows`.
