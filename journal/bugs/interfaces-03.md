# A query rounded integers from 2^63

- **Found by** an independent, model-run test of the interfaces. A search for one unsigned 64-bit id matched its neighbors.
- **Cause.** `JsonStates` kept only the integers of a `long` exact.
- **Fix.** The rest of the 64-bit range is a uint, and arithmetic of an int with a uint is exact or fails. A larger integer stays the nearest double. Failing on it was rejected, because JavaScript prints
  every double up to 10^21 as an integer, and CEL has no literal to compare a larger integer with.
- **Tests.** `QueryWorkersTest.comparisonsOfIntegersAreExactAtTheLimitsOfEachType` and `arithmeticOnAUintIsExactOrFails`.
