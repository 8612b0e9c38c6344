# operator12/05: a removed tenant's text stayed in the catalog

**Found by** an independent, model-run test of the operator's tools. An earlier one had seen a webhook's URL stay.

**How it showed.** A deploy was refused with a guest's error, which quoted its configuration. That text was on every node 630 s after the tenant's removal, with `history-hours=0`.

**Cause.** The catalog keeps the results of its last 25,000 or so changes, which include that error, and a webhook's URL and secret. And only the deletion of a binary requested a purge of its files.

**Fix.** Such a result names its tenant. Removing the tenant, or one of its streams, overwrites those results and requests a purge. A late repeat then gets `INVALID_MODULE` without the reason, or `CHANGE_EXPIRED` for a webhook. Results from before cluster version 6 have no tenant, so they are recognized by their content, and any removal overwrites them.

Never storing the text was rejected: a retry after a lost answer would lack the reason or the secret, and results that 0.3.0 had stored would stay.

**Cost.** Two bytes or so per result, and an index of the results that may need erasing, which a removal scans.

**Test.** `ErasedResultsTest`.
