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

**No complete fix is possible with a bounded mark.** A caller can skip any subset of n sequences, with a reopen after each failure, and a new producer may then ask about any of them. So the partition needs n bits.
With fewer, it must call a skipped sequence a duplicate, or refuse an applied one, which breaks resuming from the start. It could store the gaps of the last few reopens; that partial fix needs a new mark format, and was not tried.
