# T2: the full-volume test did not reach a full volume

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** Since large tenants are refused at two reserves, `bin/test-full-volumes` ended at "nearly full", and skipped its check of `/readyz`.

**Now.** A foreign file then takes each volume below one reserve. Every `/readyz` must fail, a send must be refused, the status must name a full volume, and the
removal must commit with the foreign files in place.

**Runs,** on ext4 with 1,536 MiB. The first failed a wrong assertion of the draft, about the exit status of `cluster status`. The second failed before the new phase,
for known/12: two WALs grew to 729 MiB, 24 MiB stayed free, and an empty tenant was refused. The third passed. So the script fails at times while known/12 is open.
CI does not run it.

**Planted bug.** `/readyz` ignores a full volume. The script passes its earlier phases, and fails in the new one.
