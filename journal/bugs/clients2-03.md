# A restart applied Kafka records that were dead letters

Found by an independent, model-run test of the clients and connectors. An operator resent 50 dead letters to a new stream, and a restart applied the originals
too.

**Cause.** A dead letter moves no mark, and another tenant held the offset back.

**Fix.** A missing stream is bound like any other (see [bug-connectors-02.md](connectors-02.md)), so the new stream starts after those records.

**Cost and limits.** A lower offset no longer applies them. Not covered: more than 4,096 missing names in a partition. A restored stream gets the dead letters
from while it was missing, because a restore promises every record that the backup lacks.

**Test.** `RecreatedStreamTest.deadLetterIsNotAppliedOnceItsStreamExists`.
