# recorded/L6: the destination of a lost sender is not held

- **Found by:** The design of held pipelines, which recorded it as a limit.
- **How it showed:** The catalog lost the creation of a stream that had forwarded messages. Creating it again and resending applied them twice.
- **Cause:** The destination dropped the sender's marks as after a removal, before any search.
- **Fix:** The catalog names the range of stream ids that it may have lost (`CatalogLoss`). Their marks stay until the check, and count as a broken pipeline.
- **Cost:** None in normal operation.
- **Test:** `CatalogLossTest.destinationOfALostSenderIsHeld`. Its first version passed without the fix, because a partition lost entries too.
