# Suspected bugs of the engine

| Id | Suspicion | State |
|---|---|---|
| D18 | A few tenants' long callbacks stop a loop | Only read: the wait should end with one callback |
| D19 | One failing module or unread subscription stops its tenant | Letting other messages pass failed; see [engine/06](bug-engine-06.md) |
| J14 | A tenant causes work that no quota charges | Not reached |
| J15 | One tenant or partition stalls others | Not reached |
| J16 | `on_upgrade` converts a state twice | Not reached |
| J21 | A follower's apply lag has no bound | Not reached |
| J23 | The checkpoint throttle starves a tenant | Not reached |
| J26 | Quotas are exceeded or wrongly refused | Not reached |
