# interfaces/12: `send --source` omitted the rows of later files

- **Found by:** An independent, model-run test of the command line.
- **How it showed:** It exited with 0 and applied none of 200 new rows, or reported a false `SOURCE_MISMATCH` (interfaces/11), if an earlier file had been sent with `--complete` and had no final line break.
- **Cause:** `ResumableSend` took such a row for the end of the whole input.
- **Fix:** A row up to the last mark counts as complete, which the checksums verify, and the readers go on with the next file. Letting only the last file grow was rejected, since an earlier one may be unfinished too.
- **Cost:** None.
- **Test:** `SendFilesTest.filesAfterARowThatWasSentAsCompleteAreSent`, for both forms.
