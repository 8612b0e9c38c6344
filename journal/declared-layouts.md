# Modules declare their layout

## Problem

[Inferred layouts](versions.md) left two wrong answers that no patch could remove. A later binary that still exported `on_upgrade`, or a read after a forced rollback,
converted a state twice ([J16](bugs/J16.md)). And an idle instance passed through old converters with their old configuration ([engine/14](bugs/engine-14.md)).
Both come from guessing a state's form from the history of deploys.

## Decision

A binary exports `state_version`. Only the current version converts, in one step, exactly when the stored layout differs. A deploy is refused while an instance has a
layout that the binary does not accept, and `module migrate` converts the idle ones. `--force` is gone. No instance row changed: an instance still names its version.

| Question | Options | Choice |
|---|---|---|
| What an `on_upgrade` accepts by default | Every earlier layout; the predecessor's; `state_version - 1` | The last, with `oldest_state_version` for more. Most converters ignore their argument, so "every" would damage a state that is two layouts old. "The predecessor's" is inference again |
| When to count the layouts | At every deploy; only if the catalog has a retained version of an unaccepted layout, or a gap in its numbers | The second. Counting takes one request per partition under the hold, which would be 720,000 for a deploy to 3,000 tenants on 240 partitions |
| Whether a rollback is checked | Like a deploy; never | Never. It is the emergency exit, and the automatic stop of a rollout uses it. Other layouts stay on their last version, counted |
| Whether instances that are left behind block a deploy | No, since it makes nothing worse; yes | Yes. Otherwise they would run old code and an old configuration without limit. The cost is that a hotfix after a rollback must accept the withdrawn layout |
| An undeclared file that was deployed before with another layout | Give it the old layout; let it inherit; refuse | Refuse. Inheriting hands it a foreign state, and the old layout is inference |
| Whether the collector of old versions converts | Up to the rollback window, as before; never | Never. The only converter is the current one, which a rollback must be able to undo. An idle instance now pins one version instead of a chain. This deleted `firstKept` from the plan |
| Deploys below cluster version 4 | Refuse `on_upgrade`; infer as 0.2.0 does | Infer, and refuse a binary that declares. The code is needed for format 1 anyway, and the answer does not depend on which release leads the catalog, except for that refusal |

**Two deploys in one round.** The second may need counts only because of the first, so `CheckedDeploys` asks again when it decides, and takes another round if it lacks them.

**Backups.** A backup joins the instances of its cut with a later catalog. A migration and a deploy between the two would restore instances that nothing converts, so such a backup takes another cut.

## What could not be deleted

The design asked to delete the chains of converters. But a stored cluster or backup may have idle instances that wait for one, or for a forced rollback, and a node of 0.2.0 may add both during a
rolling upgrade. Converting them all at the upgrade would run tenants' code unasked and end their chance to roll back. So the old planner stays as `InferredUpgrades` (142 lines), with `InferredLayouts` (38), and applies only while the
current binary is from before cluster version 4. A deploy ends that, and a deploy or `config set` is refused until no instance waits. So no old converter misses a configuration that this release sets.

## Wrong guesses

- I took a declaration to be free of guesses. But the first layout of an undeclared module is 1, and 0.2.0 gave many modules layout 2. An author who declares such a number to *start* a conversion would silently get none.
  That is refused. At first there was an exception for the layout that the current binary had introduced, so that an author could just add the declaration to the same source. A model-run test used it to skip a conversion, so it is gone.
- The same test imported a listing after `--reset-state` into a binary with a newer layout. The reset had dropped the listing's version, and an unknown version passed for the current one. A module that declares its layout now refuses it.
- A lost version used to count as a layout of its own number. That would collide with a declared number, so it is now unknown unless its partition stored the layout.
- The first test for whether to count looked only at retained versions. A lost layout then blocked a deploy or not, depending on unrelated versions. `LayoutsTest` found it.

## Tests

`VersionPropertyTest` has states that embed their layout, and half of its runs start with versions of 0.2.0. It passes 400 seeds. With inferred deploys and no check, all of its 40 seeds fail: 12 first on a foreign layout or a repeated
conversion, 3 on an old configuration, and the others on the converter or its argument. The earlier model remains as `InferredVersionPropertyTest`.

The simulator's deployer declares layouts and migrates in the default mix. Planted faults, on seeds 1 to 80:

| Fault | Invariant | Seeds that fail |
|---|---|---|
| A deploy counts no layouts | `P3_ATOMIC_REPLACEMENT` | 25, from seed 1 |
| A migration skips partition 1 | `DEPLOY_REFUSALS_ARE_TRUE` | 8, 70 and 74 |

The tests of the second round and the second cut each fail without their branch. On real processes, 0.2.0 left idle instances behind two converters and a forced rollback. They converted once and replayed after a rolling
upgrade with a step back, and converted once after a restore of that release's backup.

These reproductions run as copies that declare `stateVersion = 2`: engine/03 to 06, 09, 12 and 14, known/06, leads/05, user/06 and user/13. In addition, engine/05 expects the layout as the argument, engine/09 uses an etag,
engine/14 keeps `onUpgrade` if its removal is refused, and user/13 migrates first.

Checks that changed: the audit allows a conversion to skip builds, and checks its argument instead. `VersionCollectionTest` expects no conversion by the collector. The simulator and the audit no longer force rollbacks.

## Cost

A version in the catalog has up to 4 more bytes for small layouts, and a message costs nothing more. With the [rebuild's configuration](rebuild-configuration.md), the product gained about 1,670 lines and lost 480, the checkers 380 and 250, and the tests 1,350 and 320.
