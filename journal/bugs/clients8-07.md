# clients8/07: a truncated `.gz` file gave `IO_ERROR: null`

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it showed:** The error named neither the file nor the cause. Nothing was sent.
- **Cause:** Since af7dc443, the decoder is that of Commons Compress, whose `EOFException` has no message.
- **Fix:** `GzipInput` reports that the file is truncated.
- **Cost:** None.
- **Test:** `SendFilesTest.namesACompressedFileThatIsTruncated`.
