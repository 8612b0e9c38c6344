# Packages

## The problem

The modules were layered, but their insides were flat. `engine.leader` had 81 classes, `replication` 76, `client` 83, `verify.simulation` 93 and `protocol` 61.
In `client`, 40 classes formed one cycle; in `storage.wal`, 26. Nothing showed which classes made up a feature, and nothing kept one feature from reaching into another.

## Method

Classes were moved first, with no other change, so that unfinished work could follow the renames. A program on javac's tree API resolved every reference, rewrote the imports, and made a declaration public only where another package uses it:
about 2,300 declarations. That is the price of the split, since Java has no visibility between a package and the public. Then the packages were ordered to minimize the references that point upward, and each of those was removed.

| Module | Upward references after the first placement | What removed them |
|---|---|---|
| `replication` | 48 | `HostedGroup` for the scheduler and queues, and `LocalReplica` for elections, recovery and snapshots. Each of those parts is given its collaborators |
| `verify.simulation` | 46 | A placement by the classes' strongly connected components. 28 references were to one nested interface, `Waiter` |
| `storage` | 16 | A different placement, and `OpenLog` between a group's index and its loop |
| `protocol` | 14 | Five static methods and constants moved up to their users |
| `client` | 42 | See below |

Placing classes by their names alone failed each time. The components of the class graph showed the real layers.

## Released names

`protocol`'s requests, errors and results appear in the client's methods, so they keep their package. The requests are sealed, which also ties them to one package.

`dev.pawl.client` holds both the entry points (`PawlClient`, `Producer`) and the values that the internals use (`Message`, `SendStatus`). So it is above and below its internal packages at once.

| Option | Verdict |
|---|---|
| Move only | `NamedSource` and two other sources got public methods such as `admit` and `onFailure`. Rejected |
| Make the entry points interfaces | No cycle, but every compiled program fails with `IncompatibleClassChangeError`, and users gain nothing |
| Make them abstract classes, found by `ServiceLoader` | No cycle, but each of `Admin`'s methods is written twice |
| Thin sources over internal state classes | The API has no internal method of a source, and the internal packages have no cycle among themselves. The public package still formed one with each of them |
| **The same, and internals that name no public type** | No cycle. `PawlClient` and `Admin` are facades over `ClusterClient` and one class per resource. The public values implement small internal interfaces, so a send allocates nothing more. The price is `SendOutcome`, which mirrors `SendStatus`, and one more copy of a batch's list of results |

## Checks

`ArchitectureTest` fails for a cycle between any packages, and for a package of over 30 classes. The tests of `client` and `replication` passed unchanged, but for one field's path.
