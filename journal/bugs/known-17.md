# A repeated deploy was refused at the module pool's share

**Found by** an independent, model-run test of the known issues. It got `QUOTA_EXCEEDED` instead of `changed: false`.

**Cause.** Validation charged the pool for code that was already charged.

**Fix.** It reuses a module that the same tenant has loaded. Another tenant's copy is not reused, since the answer's timing would reveal it.

**Cost.** None.

**Test.** `ModuleLoadingTest.aRepeatedDeployNeedsNoRoomInThePool`.
