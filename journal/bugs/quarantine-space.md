# quarantine-space: damage on a full volume stops the node

- **Found by:** A model-run reading of the code.
- **How it showed:** Once the simulated disk charged a block for a directory, a damaged group on a volume with no free block stopped its node.
- **Cause:** The failure to create `damaged-N/` was a fatal I/O error.
- **Fix:** A running node deletes spare runs and waits for space, as for the store's other files.
- **Test:** `LostFileTest.quarantineOnAFullVolumeWaitsForSpace`.
