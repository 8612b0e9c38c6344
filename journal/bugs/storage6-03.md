# storage6/03: a start deletes an unreadable active segment

- **Found by:** An independent, model-run test of storage fixes.
- **How it showed:** Reads of an intact active segment failed during one start. Its 100 acknowledged messages were then in no file of the node.
- **Cause:** A regression of [D12's fix](D12.md). The copy into `damaged-N/` read the file again, and its failure was only logged.
- **Fix:** Segments that recovery discards are renamed into `damaged-N/`, which needs neither a read nor space.
- **Test:** `LostFileTest.unreadableActiveSegmentMovesToTheQuarantine`.
