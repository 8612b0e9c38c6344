# simulator/03: a removed tenant's invalid deploy gets INVALID_MODULE

- **Found by:** `pawl verify simulate --seed 3220309` and `--seed 3240553` at ab6b67f3, as violations of `ANSWERS_ARE_TRUE`.
- **How it showed:** A tenant's removal had an unknown outcome. Its token then got `PERMISSION_DENIED`, and later `INVALID_MODULE` for a deploy of an invalid binary. In the second seed the removal had succeeded, and the operator's deploy got that code instead of `NOT_FOUND`. No request had an effect. It was not tried on real processes.
- **Cause:** By reading, `CatalogService.validateModule` authorizes against its own catalog, and `ModuleValidator` refuses without confirming the leadership. So a deposed leader can answer.
- **Fix:** `INVALID_MODULE` and `TOO_LARGE` are decided like any change: authorized against the catalog after the validation, logged, and answered after the commit. A confirmation alone would have missed a removal during the validation. Refusals for lack of memory stay immediate, since they say nothing about the tenant.
- **Test:** `DelayedChangeTest.isolatedLeaderGivesNoFinalRefusalOfAnInvalidModule`, which fails with the immediate answer. The two seeds name other runs by now.
