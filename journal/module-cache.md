# Modules are charged from the catalog, and loaded on demand

**Problem.** Sixteen parallel clients that deployed one 190 KB module per tenant ended all three nodes with `OutOfMemoryError`, and again at each restart (`tenant/08`). The validator released its
reservation with its answer, and the cache charged the version only after it had compiled it a second time, at the end of a queue that the deploys kept growing. A restarted leader had the same gap for its whole catalog.
Separately, every retained version stayed loaded, so five updates of a 1 MB configuration, each with an image of several MB, filled a tenant's share and blocked a code fix (`tenant/05`).

**Options.**

| Option | Verdict |
|---|---|
| Hold the reservation until the second compilation ends | Closes one gap. A restart, a follower with less memory, and a catalog that 0.2.0 has overfilled still end the node |
| Store each version's loaded size in the catalog | Exact, but a format change that existing versions lack, and the size depends on the build |
| Charge from the catalog with an estimate, and bound the cache by unloading | Chosen |

**Design.** The validator hands its compiled module to the cache, so the catalog's leader compiles once. Every node charges a version when its catalog gets it: the binary and configuration, and for an active version
four times the binary plus the image, until the load gives the true size. A deploy that does not fit beside estimates gets `UNAVAILABLE`, which clients retry. Earlier versions are loaded on the first request.
Whatever the catalog holds, loaded code and binaries take at most 5/4 of the pool, unless the binaries alone exceed it. Loops drop their references when the eviction count rises.

**Wrong guess.** I expected the node's copy of the catalog to have a version before its deploy is answered. It gets it at the end of that turn, so the first attempt unloaded the module and charged the estimate: 285 bytes
instead of 1,129 in `ModuleLoadingTest.aDeployedModuleIsChargedWhenItsDeployIsAnswered`. The release now waits for the next turn.

**Cost.** A rollback and the first replay of an earlier version wait for one load. Eviction is in the order of loads, because loops cache modules and the cache sees no use.

**Tests.** That test, and `ModuleCacheTest`, which serves a catalog larger than the pool in a random order and checks the bound after each request.

## Modules of led streams come first

A node loads the modules of all streams that it hosts in advance, until the cache is full. With 30,000 tenants of `tenants` on three nodes of 8,000 MiB, the cache of 1.2 GB filled in the order of the deploys, so two thirds of it went to streams
that other nodes lead. The first messages then waited for loads of about 15 ms each, and timed out. Now a stream whose preferred leader is this node goes to the front of the queue, and its module replaces those that only a failover would need.
Its own gain on a cluster was not measured. The preference is read when a stream's row or hosts change, so it can be outdated after a mere change of leaders. A review found a second gap: where other resident data leaves the cache less than its capacity, no standby module makes room.

The same run showed that `TenantExecutor` starved a tenant's second module for as long as new tenants kept arriving: each started at the virtual time, which only a queue with used time advanced. Now every task advances it by an equal share.

Running a script's load as machine code would cut those 15 ms, of which the interpreter takes 70%. It was not built, since the image would then depend on the compiler with no comparison between the tiers.
