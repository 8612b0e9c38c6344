# leads5/08: a restore by build b222fc28's command could not take over a minute

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** Slowed by short pauses, such a restore into a new cluster failed after 75 s with `stream 1 is not being restored`.
- **Cause:** The catalog discards a restore after a minute without a renewal, and that command sends none.
- **Fix:** `BeginRestore` has an appended field, `sendsRenewals`. Without it, the limit is 6 hours. The catalog stores the field, so a new leader uses the same limit.
- **Cost and limits:** If such a restore is abandoned, readers of all tenants wait that long, or until it is run again or its tenants are removed.
- **Test:** `CatalogServiceTest.restoreOfACommandWithoutRenewalsMayTakeMinutes` and `restoreOfACommandWithoutRenewalsMayTakeMinutesAfterAFailover`.
