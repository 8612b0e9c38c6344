# clients2/08: `pawl send` drops the rest of a `.gz` file, or applies half a row

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** With one flipped bit in a later member's header, it exited with 0 after 100 of 300 lines. A growing file whose member ended inside a value applied `8` for `80.9`.
- **Cause:** The JDK's decoder takes an invalid later header for the end. A compressed file never counted as growing, although `gzip >>` appends valid members.
- **Fix:** Commons Compress decodes the file, and its last row is held back like any other.
- **Test:** `SendFilesTest.refusesACompressedFileWithADamagedLaterMember`, `SendFilesTest.decompressesAFile`.
