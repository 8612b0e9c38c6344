# suspects/10: an expiring token restores a permanent one

- **Found by:** An independent, model-run test of the journal's suspected bugs.
- **How it showed:** A cluster-wide token of 45 s restored and resumed a permanent one, which later removed a tenant.
- **Cause:** Only `token create` compared the two expiries.
- **Fix:** The catalog refuses to restore unsuspended, or to resume, a token that would outlive the caller. The command then discards its restore. Suspending such tokens silently was the other option, but restored timers would then fire without their senders.
- **Cost:** A restore into the same cluster, and `token resume`, need a token that lasts as long as those that they enable.
- **Test:** `RestoreCompletenessTest.expiringTokenEnablesNoTokenThatOutlivesIt`.
