# A skipped sequence passed as a duplicate

Found by an independent, model-run test of the known issues.

**Symptom.** Sequence 1 was rejected. The caller reopened the source, sent 2, reopened it again, and got `DUPLICATE` for 1.

**Cause.** A partition keeps one mark, which cannot show a gap.

**Fix.** A producer remembers up to 100,000 failed sequences, and which of them a later message skipped (`SkippedSequences`). It rejects those with
`SEQUENCE_EXPIRED`. One that was not skipped stays a duplicate, since another producer may have applied it.

**Cost and limits.** Another producer still gets `DUPLICATE`. Sequences may have gaps, and a partition sees only its own, so it would have to store
every applied sequence. A `SequencedSource` does that for each key.

**Test.** `NamedSourceTest.skippedSequenceIsNoDuplicateAfterAnotherReopen`.

`NamedSourceTest.skippedSequenceIsNoDuplicateForAnotherProducer`, expected to fail, shows what remains, on a fake cluster.
