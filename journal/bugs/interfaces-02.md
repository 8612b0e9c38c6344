# A query ordered `NaN` above every number

- **Found by** an independent, model-run test of the interfaces. `state.distance_km / state.hours > 90` listed a parked bus, whose quotient is 0/0, and `-0.0 < 0` was true.
- **Cause.** CEL's Java library compares a double with an int by `Double.compare`, after rounding the int. Its source showed more of the kind: `x == x` and `x in [x]` hold for one `NaN` object,
  the int 2^63 - 1 is less than the equal uint, and strings are ordered by UTF-16 unit.
- **Fix.** `CelOperators` replaces the seven relations with one exact comparison. Turning int literals into doubles was the other option; it would have missed computed ints and lists.
  The first attempt registered the arithmetic overloads one by one, which the library refuses as duplicates: it merges only groups.
- **Cost.** None that shows. `bench/measure-queries.sh 300000`, alternating on an otherwise idle machine, counted in 0.72, 0.55 and 0.74 s before this fix and that of [features/04](features-04.md), and in 0.74, 0.66 and 0.69 s after them.
  The script's check failed on both builds, since it read only the first page; it now follows the pages.
- **Tests.** `QueryWorkersTest.decidesCondition` and `comparisonsOfIntegersAreExactAtTheLimitsOfEachType`.
