# core2/09: a damaged empty segment empties a node

- **Found by:** An independent, model-run test of the core.
- **How it showed:** One flipped bit in the header of the prepared segment set all data aside.
- **Cause:** Recovery needed that header to see that the segment had no frame.
- **Fix:** It scans the segment with its neighbor's directory id.
- **Cost and limits:** A prepared segment that is unreadable or wholly overwritten at start-up still empties the node: it cannot be told from an active one whose successor did not exist yet.
- **Test:** `PreparedSegmentTest.flippedBitInTheHeaderLosesNothing`.
