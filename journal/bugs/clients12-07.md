# clients12/07: `outputs --subscription` appended an output to a torn line

- **Found by:** An independent, model-run test of the command line.
- **How it showed:** After a kill or a full file, the first output of the next run joined the unfinished line, and was committed.
- **Cause:** The command did not look at the end of the file.
- **Fix:** It ends an unfinished last line of a regular file first.
- **Cost:** None.
- **Test:** `PipedOutputsTest.outputThatIsAppendedAfterATornLineStartsItsOwn`.
