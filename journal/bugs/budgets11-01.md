# budgets11/01: opening sources on many streams exhausts the heap

- **Found by:** An independent, model-run test of the memory budgets.
- **How it showed:** With `memory-mib=1024` and 240 partitions, each tenant opened and deleted one named source on each of its 1,000 streams. After 3 tenants, every tenant's messages were refused. Opens were still accepted, and a node exited with `OutOfMemoryError` during the 10th tenant.
- **Cause:** An open creates the stream's table in every partition, which is charged 640 bytes and outlives the mark. `StorageQuotas.checkNewSource` checked `source-count` and the memory for marks, but not the limit on resident memory.
- **Fix:** `StorageQuotas.checkOpen` also applies that limit if the stream has no table in the partition. It covers opens, opens on demand and claims of idempotency keys.
- **Cost:** While a partition refuses a tenant's messages for memory, that tenant cannot open a source on a stream without a table there, even for keys of other partitions.
- **Second fix:** Tables did not count as a tenant's stored bytes, so a tenant that only opened sources was refused only when all were. Counting their bytes would not have been enough: a table of 640 bytes takes as much memory as the index of 32 KiB of data, so a tenant with data would still have been refused first. Now a tenant may hold no more tables in a partition than it leaves free, whether opens, messages or puts create them, and each table weighs 100 KiB when the largest tenants are chosen. A single tenant can therefore use only half of the memory for tables.
- **Test:** `MemoryBoundsTest.aSourceCreatesNoStreamTableWhileItsTenantIsRefusedForMemory`. `streamTablesOfOneTenantDoNotRefuseAnother` and `theTenantWithMostStreamTablesIsRefusedBeforeOneWithMoreData`. On real processes, with the first fix, the same case had its opens refused from the third tenant on, and no node exited through 10 tenants and a restart.
