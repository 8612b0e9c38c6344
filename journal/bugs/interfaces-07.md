# interfaces/07: `outputs --exec ''` dropped all outputs

- **Found by:** An independent, model-run test of the command line.
- **How it showed:** With an unset variable as the command, it committed 100 outputs and exited with 0.
- **Cause:** An empty shell command succeeds.
- **Fix:** A blank command is a usage error.
- **Cost:** None.
- **Test:** `PipedOutputsTest.blankCommandCommitsNothing`.
