# Two sample alerts could not fire, and a bad deploy raised none

- **Found by** an independent, model-run test of a tenant's workflow.
- **Cause.** The rules for consumers and dead letters need `/metrics/usage`, which the file did not ask to scrape. No rule read the traps or a stopped rollout.
- **Fix.** The file names both jobs, alerts if the second is missing, and has the two rules.
- **Test.** `packaging/alerts-test.yml`, which `bin/test-packaging` runs.
