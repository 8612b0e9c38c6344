# pending-upgrade-engine: the script engine of an idle instance's `onUpgrade`

- **Suspected:** An instance that is idle across the upgrade to cluster version 3 might convert wrongly, twice or not at all.
- **State:** Not reproduced. In a model-run test on a real node, build b222fc28 deployed a converter, and converted some instances. After the upgrade, five streams changed nothing, redeployed the converter, redeployed a later script, redeployed both, or redeployed the converter and rolled back. In each, an idle instance converted once, to the same state as a busy one.
- **Which engine runs:** That of the last version of the converter's own file, as the manual says. So a converter that stores `Infinity` still saves `null` if only a later script was redeployed, or after the rollback. Once its own file is redeployed, such an instance stays on its old version with its state unchanged.
- **Test:** None was added.
