# leads5/04: uploads lacked the checksum that S3 Object Lock requires

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** A local mock of S3 received no checksum header from `backup create`. Amazon's reference for `PutObject` requires `Content-MD5` or `x-amz-sdk-checksum-algorithm` for an object with a retention period.
- **Cause:** `S3Store` turns the SDK's default checksums off, for servers that lack them.
- **Fix:** Every upload has `Content-MD5`.
- **Cost and limits:** One more hash of each object. Amazon S3 itself was not tried. It refuses to delete a locked version, so `--keep` fails while one that it would delete is locked.
- **Test:** `ObjectStoreTest.uploadHasTheChecksumThatObjectLockRequires`.
