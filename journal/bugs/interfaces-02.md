# A query ordered `NaN` above every number

- **Found by** an independent, model-run test of the interfaces. `state.distance_km / state.hours > 90` listed a parked bus, whose quotient is 0/0, and `-0.0 < 0` was true.
- **Cause.** CEL's Java library compares a double with an int by `Double.compare`, after rounding the int. Its source showed more of the kind: `x == x` and `x in [x]` hold for one `NaN` object,
  the int 2^63 - 1 is less than the equal uint, and strings are ordered by UTF-16 unit.
- **Fix.** `CelOperators` replaces the seven relations with one exact comparison. Turning int literals into doubles was the other option; it would have missed computed ints and lists.
  The first attempt registered the arithmetic overloads one by one, which the library refuses as duplicates: it merges only groups.
- **Tests.** `QueryWorkersTest.decidesCondition` and `comparisonsOfIntegersAreExactAtTheLimitsOfEachType`.
