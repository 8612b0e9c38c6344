# T6: recorded time had no lower bound for an idle tenant

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** Since callbacks can be suspended, `RECORDED_TIME` orders times per tenant, and a tenant's first output could have any earlier time.

**Now.** A message's time must also be at least the time of its creation, less the permitted clock error and any backward jump of all clocks in between.

**Planted bug.** Leaders record a time that is 5 s behind. Of seeds 1 to 8, the earlier check fails none, and this one all.
