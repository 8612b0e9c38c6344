# admin3/02: `pawl send` reorders a key's lines if only some have a sequence

- **Found by:** An independent, model-run test of the fixes of administration and input.
- **How it showed:** After a failover, line 999 applied before line 456.
- **Cause:** The fix of [user/01](user-01.md) sends the two kinds through two sources.
- **Fix:** Where the kind changes, the command waits for all earlier lines.
- **Cost and limits:** An input that alternates the kinds takes a round trip for each line.
- **Test:** `SendFilesTest.lineWithASequenceDoesNotOvertakeOneWithout`.
