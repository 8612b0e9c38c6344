# Suspected bugs of the catalog that did not show

A model examined these in the last round.

| Lead | What was run or read | Result |
|---|---|---|
| `EpochStarter` chooses a copy by version alone | A former leader with 20 or 200 uncommitted entries, beside a survivor whose fetched copy has a lower version and up to 30 new binaries, in the simulated cluster | Not reproduced. The former leader fetches the copy on its first contact, before the election, and then keeps it (`CopyAdoption.supersedes`). By reading, a download that outlasts the operator's command and the election would lose to the longer log. `DataLossTest.catalogThatAnotherSurvivorHasFetchedReplacesALongerUncommittedTail` keeps the case |
| `giveUpLostVoters` acts after 2 s of silence | `Controller` and `NodeMonitor`, by reading only | It applies only to a group that an override has reduced, and only plans moves, which pass through joint consensus. The node's next report undoes the mark. A pause can cost extra moves, but no data |
| `Controller.canProgress` | By reading only | It decides only whether a move starts, and whether it counts toward the limit. No commit depends on it |
| A forced abort with a change id from before an automatic stop adds a version | `ModuleCommands.abortRollout` and `RolloutRules`, by reading; a model-run test had seen the version | Intended. The request names its rollout, and forces that rollout's return, which the stop did not. After a later deploy or rollback it is refused |
