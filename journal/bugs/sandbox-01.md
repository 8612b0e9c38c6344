# One tenant's initializers stopped the others after a restart

**Found by** an independent, model-run test of the sandbox and tenant isolation. With 12 slow initializers, another tenant had no acknowledgement for 82 s.

**Cause.** All modules were loaded through one FIFO queue.

**Fix.** `TenantExecutor` runs the loads and validations of the tenant that has used the least time, one per tenant at once. The same case resumed after 7 s.

**Cost.** One tenant's modules no longer load in parallel. A load is not interrupted, so each slow tenant can still delay others by one initializer.

**Test.** `ModuleLoadingTest.aTenantDoesNotWaitForAllModulesOfAnotherAfterARestart`.
