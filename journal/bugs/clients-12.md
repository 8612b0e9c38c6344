# clients/12: a growing CSV file that ends inside quotes sends nothing

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** 0 of 2 complete rows applied.
- **Cause:** The parser's error at the end of the input counted as invalid CSV.
- **Fix:** In an input that may grow, it is an incomplete row.
- **Test:** `SendFilesTest.holdsBackALastRowUntilItsLineEnds`.
