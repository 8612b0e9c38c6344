# `module run --state` skipped conversions

- **Found by** an independent, model-run test of the interfaces. The manual's second version emitted 500 on a listing of the first, and 12500 on a cluster.
- **Cause.** A listing had no layout, and the runner never called `on_upgrade`.
- **Fix.** `instance list --json` prints `layout`, from the definition that it had already fetched, so it needs nothing new of the nodes. The runner converts just before an instance's first callback, as a node does, and idle ones at the end, as a read does.
  It refuses a layout that a deploy would refuse. A line with a `module_version` and no layout is refused if the binary converts; a line that a user wrote has neither, and keeps the binary's layout.
  After a trap, a node would run the earlier binary, which the runner lacks, so it reports that key's messages as skipped.
- **Tests.** `ModuleRunTest.convertsEachOldStateOnceBeforeItsFirstCallbackOrAtTheEnd` and `refusesAListedStateOfAnUnacceptedOrUnknownLayout`.
