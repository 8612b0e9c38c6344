# A restored named source accepted other content

Found by an independent, model-run test of suspected bugs.

**Symptom.** After a restore with another partition count, 100 changed messages under old sequences all passed as duplicates.

**Cause.** Such a restore turns marks into filters, and `NamedSource` compared its input only with marks.

**Fix.** It compares the input with each filter's last message too (`FilterCheck`).

**Cost and limits.** An input that omits that message is not noticed by a source of a `SourceGroup`, whose log may be compacted, or by one that was
opened without a partition.

**Test.** `NamedSourceTest.otherContentAtARestoredFilterIsRefused`.
