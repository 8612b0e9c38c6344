# suspects/09 (recorded/L4): an accepted time has no audit entry

- **Found by:** A model's review of the documented limits, and shown by a model-run test of suspected bugs.
- **How it showed:** `accept-time` succeeded while the catalog had no leader. Its node was restarted, and the audit log never got the entry.
- **Cause:** The report waited for a leader in memory, after the answer. `proceed-without` had the same window.
- **Fix:** The node syncs the report to its WAL before it answers (`StoredReports`), and repeats it after a restart. It now has an id, from its text and minute, since the catalog forgets a report without one after a minute.
- **Cost:** Two fsyncs for each of the two commands. The entry is still lost with the node's disk.
- **Test:** `AuditOutcomeTest.changeWithoutACatalogLeaderHasOneEntryAfterRestarts`.
