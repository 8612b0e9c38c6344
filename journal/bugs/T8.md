# T8: expired sources ended a workload unchecked

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** `ProducerLane` counted a mark's retention from the lane's start, and `MergeProbe` abandoned the key of an expired burst.

**Now.** The retention counts from the send of the last batch that was reported as applied. An abandoned key must have the state of a prefix of its burst.

**Planted bug.** A message does not renew its source's mark. The ordinary seeds 1 to 410 miss it, since producers restart within 6 s, and most pauses outlast the retention.
In a patched simulator, whose producers rarely restart and whose pauses last 55% to 70% of the retention, the earlier check fails none of 60 seeds, and this one 3.
Without the planted bug, none fails. No planted bug has tested the check of the prefix.

**Renewal and expired changes.** A default run now ends with `SourceRenewalProbe`, whose source sends three messages, 90% of the retention apart. A group may
answer that it has forgotten a change only once the run has sent it over 256.

| Planted bug | Seeds | Failed before | Fail now |
|---|---|---|---|
| A message does not renew its source's mark | 1 to 6 | 0 | 6 |
| A partition calls a change expired once another has been decided | 1 to 8 | 0 | 8 |
