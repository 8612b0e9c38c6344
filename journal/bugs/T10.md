# T10: a test of tenant isolation was deleted

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** 4ad9ab0e deleted `TenantIsolationTest.tenantOverItsFuelWaitsWhileAnotherGoesOn`, and no test bounded the wait while all suspension slots are taken.

**Now.** That test is back, with an explicit fuel quota. `SchedulerTest.tenantStartsWithinOneLongCallbackWhileAllSuspensionSlotsAreTaken` bounds the wait behind four long callbacks.
It does not cover a steady arrival of new tenants (D18).

**Planted bugs.** `Tenant.canRun` ignores the rate quotas, which fails the first. A tenant takes its slot again at once, which fails the second. Older tests fail with these too.
