# T8: expired sources ended a workload unchecked

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** `ProducerLane` counted a mark's retention from the lane's start, and `MergeProbe` abandoned the key of an expired burst.

**Now.** The retention counts from the send of the last batch that was reported as applied. An abandoned key must have the state of a prefix of its burst.
`CHANGE_EXPIRED` is still always retried.
