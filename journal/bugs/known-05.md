# A message after a duplicate overtook an earlier one

Found by an independent, model-run test of the known issues.

**Symptom.** One source sent 10, 20 and 30 for a key. A quota refused 10, 20 was a duplicate, and 30 applied before 10.

**Cause.** A message named its last and its highest predecessor. Both can be duplicates, which say nothing about the messages before them.

**Fix.** Each message has its position within its source and key (`OrderTag`). The leader refuses even a duplicate that is out of order, and remembers
the last position that was in order. A message with more than one unanswered predecessor applies only if the leader remembers the position before it.
Naming the oldest pending sequence too fails for 5, 10, 20, 30, and holding messages in the client limits a key to two per round trip.

**Cost and limits.** Up to 8 MiB per node. After a leader change, or with several pending messages each for hundreds of thousands of keys, some
messages are sent again. The client and the leader both need this release.

**Test.** `SequencesTest.duplicatesLetNoMessageOvertakeAnUnappliedOne`, `SequencedSourceTest.messageAfterDuplicatesOvertakesNoPendingOne`.
