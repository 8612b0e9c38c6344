# T7: replicas were compared in only some tables

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** `REPLICAS_AGREE` omitted outputs, dead letters, streams' cursors and usage, usage totals and source names.

**Now.** `ReplicatedRows` includes them all.

**Tried.** A comparison of the raw rows failed 5 of 400 seeds. In those, an idle replica still stored outputs that were already released. So released outputs are left out, and
with them a stream's backlog bytes.

**Planted bug.** A replica loses its streams' fuel totals when it loads them. Of seeds 1 to 12, the earlier check fails none, and this one 11.
