# clients10/04: a CSV value is split inside quotes that follow a space

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it shows:** Below the header `v,a,b`, `pawl send` accepts the row `b, "x, y"`, which lacks a field, with the values `"x` and `y"`. The docs say that spaces are dropped and that quotes enclose a value.
- **Cause:** The parser sees a quote only at a field's first character, and spaces are dropped after it has split the row.
- **Fix:** A row is refused if an unquoted field starts with an unpaired quote and a later one ends with one. The error names the space and `--quotes literal`.
- **Cost:** Such a row is refused even if its quotes are meant literally. Headers, and sources that release 0.1.0 started, are read as before.
- **Tests:** `InputOptionsTest.refusesARowThatIsSplitBetweenQuotes` and `InputOptionsTest.acceptsQuotesThatEncloseNoSplitValue`.
