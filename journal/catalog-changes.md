# The cost of one change to the catalog

## The problem

Every revision emptied each loop's cache of streams, and made each leader, the rollout monitor and the version collector visit all streams. So a deploy's cost grew with the number of tenants.
Loading modules was also quadratic, because `TenantExecutor` scanned all tenants after each task.

## Options

| Option | Verdict |
|---|---|
| Pass each transaction's mutations to every reader | Loops skip versions, and a downloaded catalog has no mutations |
| Compare the persistent maps | Their library has no difference operation, so it costs a scan |
| **A bounded log of changed ids inside each `Catalog`** | A reader asks what changed since the catalog that it saw last. The identity of an entry proves the ancestry. Otherwise, or after a row of the whole cluster, it visits everything |

A leader still sweeps all of its streams every 30 s.

## Measurements

Three nodes on six reserved CPUs, with 48 partitions, 10,000 tenants and 100,000 instances. The parent commit and this change alternated three times.

| | Before | After |
|---|---|---|
| Cores of all nodes at one deploy a second | 0.71, 0.81, 0.73 | 0.38, 0.34, 0.32 |
| Idle cores, just before that | 0.34, 0.29, 0.30 | 0.48, 0.38, 0.36 |
| A node's restart, s | 7.9, 8.8, 9.2 | 8.5, 8.1, 7.0 |

Deploys no longer show above the idle cost. The idle figure is higher in every pair. It was taken in the 8 s after the load, and its cause was not traced. The restarts' ranges overlap.
