# suspects/07: a skipped sequence was answered as a duplicate

- **Found by:** An independent, model-run test of suspected weaknesses.
- **How it showed:** After 64 later opens, after 2,500 other sources, or in a source group, a sequence that a reopened source had skipped got `DUPLICATE`.
- **Cause:** A partition forgot gaps without a trace, and groups recorded none.
- **Fix:** A forgotten gap leaves a floor, below which a repeat gets `SEQUENCE_EXPIRED`, and groups record gaps. See [the decision](../reused-sequences.md#floors).
- **Cost:** One more mark for a source that has a floor, which counts against `source-count`. A true repeat below a floor is refused.
- **Test:** `SkippedSequencesTest`.
