# operations/07: the audit log shows refusals as applied

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A rebuild that failed with `HISTORY_EXPIRED`, and the deletion of a source that did not exist, each had an entry `APPLIED`. A resubmission that trapped again had none.
- **Cause:** `ChangeReporter` recorded every reply that was no failure frame. A rebuild's first reply only issues a token, and its pages carry failures. The report blamed a missing mark for the source's entry, but that came from the client's test of its permission, a `DeleteSource` of an unused id.
- **Fix:** It decides from the request and the answer. A page counts if it has a rebuilt instance or an unknown outcome. The permission test does not count, also from older clients. A trapped resubmission has the result `CALLBACK_TRAPPED`.
- **Not changed:** A migration or eviction that finds nothing to do keeps its entry. It has succeeded, and its count is also 0 when it repeats a page whose node died before the report.
- **Cost:** A rebuild's page is decoded once more.
- **Test:** `AuditOutcomeTest`.
