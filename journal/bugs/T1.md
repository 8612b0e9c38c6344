# T1: the fault run could pass with no replay

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** `verify faults` excused `HISTORY_EXPIRED` and skipped callbacks under any fault, even a pause.

**Now.** They are excused only if a fault damages or replaces a disk, a replica has moved, or a WAL has filled its budget. A run on an existing cluster still
excuses them, because its faults are unknown. `FaultRunTest.replaysWholeHistoriesAfterAllNodesAreKilled` requires replayed steps.

**Planted bug.** `InstanceHistory` ignores every entry. With `--faults kill-one`, the earlier check reports no violation, and this one fails.

**Damage.** Any damaging fault, and so the default run, still excused every `HISTORY_DAMAGED`. Now the error must name a file that the run damaged, on a node that
it has not wiped since. With a planted bug in which every replay reports damage, all three cases of `FaultRunTest.findsNoViolationWithDamagedFiles` fail.
A disk fault still excuses missing history.
