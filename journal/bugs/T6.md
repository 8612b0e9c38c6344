# T6: recorded time had no lower bound for an idle tenant

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** Since callbacks can be suspended, `RECORDED_TIME` orders times per tenant, and a tenant's first output could have any earlier time.

**Now.** A message's time must also be at least the time of its creation, less the permitted clock error and any backward jump of all clocks in between.

**Planted bug.** Leaders record a time that is 5 s behind. Of seeds 1 to 8, the earlier check fails none, and this one all.

**Probes.** The messages of `DataLossProbe` and `TenantChurn` had no bound at all. `ProbeTimes` now bounds each by its creation and its output's first delivery.
With the same planted bug, the earlier check fails none of data-loss seeds 1 to 6, and this one all. No planted bug has singled out the churn's messages.
