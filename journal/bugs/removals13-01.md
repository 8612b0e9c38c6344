# removals13/01: a removal starved while its tenant created streams

**Found by** an independent, model-run test of the fix of [suspects/02](suspects-02.md).

**How it showed.** A tenant had 670 streams, and created several more each second. Each `DELETE` of an idle stream failed with `OUTCOME_UNKNOWN` after 20 s. On 0.3.0 it took under 0.1 s.

**Cause.** A checked removal holds all of the tenant's streams, and started again if a stream was created between its first poll and its decision. With many streams, that window was longer than the time between two creations.

**Fix.** The streams are listed when the hold begins, and a deploy that would create one waits until the decision (`StreamCreationLock`). Later removals wait behind that deploy, so a series of removals cannot starve it.

Extending the hold to each new stream was rejected: a request that holds some rounds and then joins another can deadlock with a later request.

**Cost.** A new stream waits for the tenant's running removals, as a deploy to an existing stream already did. The hold itself remains: with 900 streams on a loaded machine, a checked removal took 0.75 s instead of 0.09 s on 0.3.0, and the tenant's other messages waited for up to 1.1 s instead of 0.3 s.

**Test.** `CatalogServiceTest.checkedRemovalsAndCreationsOfStreamsTakeTurns`.
