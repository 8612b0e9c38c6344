# Second headers in CSV

## The problem

Users join exports with `cat`, and CSV does not mark a header. If the second export has other columns, every row below it is sent with swapped values. Four fixes tried to recognize such a header by where the rows above it have numbers.
Each left a remainder: tools6/04 was a row that was refused with no way to send it, and clients8/04, clients9/02 and clients10/02 were headers that were sent.

## Options

| Option | Of the 4 open bugs | Cost |
|---|---|---|
| Refine the guess | None for certain: `region,id,2025` is a header in one file and a row in another | 28 lines with six conditions so far |
| Refuse every second header, even an equal one | Fixes none, since the doubt is which rows are headers | Breaks joined exports that work |
| **Refuse any row that has a column's name, unless the user declares it data** | All | A file whose values equal column names needs `--single-header` |

A row with exactly the header's names, in any order, stays a repeated header, also with `--single-header`. A source that has skipped such a row has it in no checksum, and so could not continue otherwise.
A second header that shares no name with the first cannot be told from a row by any rule. `--file` is now repeatable, so that nobody needs to join exports.

With several files, a row's sequence continues from the last row of the files before it. The first file keeps its line numbers, so a source that sent one file can continue with more.

## Tests

`joinedExportIsNeverReadByTheWrongHeader` draws 2,000 second headers. The fifteen cases of `rowWithAColumnsNameIsRefusedUnlessItIsDeclaredData` include those of the four expected failures.
Two older tests had a column `a` and a key `a`, and were refused by the new rule: short column names make the option necessary more often than we had guessed.
