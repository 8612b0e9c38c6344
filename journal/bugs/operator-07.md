# operator/07: after a restore, an unchanged file is a mismatch

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** With cuts 15 s apart, `send --source` failed with `SOURCE_MISMATCH` on every run.
- **Cause:** It took over 128 MiB of unapplied rows before the highest mark for a changed input.
- **Fix:** Only a checksum decides. Rows past 64 MiB wait in a temporary file, which also serves standard input.
- **Test:** `SendFilesTest.resumesWhereOnePartitionIsFarAheadOfAnother`.
