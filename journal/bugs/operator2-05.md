# operator2/05: a versioned bucket keeps erased data

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After `--full --keep 1`, an erased state could be read by its version id.
- **Cause:** A deletion without a version only adds a marker.
- **Fix:** If the server reports such a marker, the versions are deleted too.
- **Test:** `ObjectStoreTest.s3ServerStoresObjects`.
