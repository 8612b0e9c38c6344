# operator5/01: a versioned bucket keeps erased data after an interrupted deletion

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After one status 503 during `--keep`, or any `--keep` of b222fc28, an erased state could still be read by its version id, although later runs of `--full --keep 1` succeeded.
- **Cause:** The delete marker was created first, and no listing shows a key behind one.
- **Fix:** `--keep` also lists the delete markers of a versioned bucket, and deletes what they hide.
- **Test:** `ObjectStoreTest.s3ServerStoresObjects`.
