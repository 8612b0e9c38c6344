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
