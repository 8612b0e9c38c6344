# Reading files as users save them

## Problem

Trials with public telemetry files showed two kinds of fault. Some files were misread with exit status 0: a CSV that was still being written (`8` for `8.69`), two joined
exports (the second header became a message), and `3, van-1` beside `4,van-1` (two keys). Others were refused although nothing was ambiguous: 121 of 129 public engine logs
end each row with a comma. And HTTP had its own parser, which gave a guest other bytes for the same line.

## Decisions

**One parser, with the command line's bytes.** HTTP sent a JSON payload's exact text, and `send` removed its whitespace. Both were documented, so one had to change. `send --source`
stores a checksum of the payloads in each mark, for ever; changing its bytes would make every resumed file a `SOURCE_MISMATCH`. HTTP's only memory is an idempotency key of 10 minutes.
So HTTP changed. A sender that needs exact bytes has a string payload and `payload_base64`.

**The key column finds the header and the delimiter.** Counting delimiters in a sample, as sniffers do, needs the sample, and standard input must send its first row before the second
arrives. The finder reads one line, parses what it has under each of four delimiters, and stops at the first record that has the key column. Its cost is quadratic in at most 100 lines.
A case-insensitive match is tried only after that fails: as a first choice, a title `Vehicle` would hide the header `vehicle`.

**Trailing delimiters must be consistent.** Accepting any empty extra field would hide a row whose values shifted by an unquoted comma and whose last value is empty.

**An unnamed first column** is pandas' index in most files, and a timestamp in some. Dropping it always loses data, and keeping it always makes the file differ from the clean one.
It is omitted exactly where it equals the row's number, which carries no information.

**A held-back row exits with 1.** With 0, a finished file that lacks its last line break would lose its last row in a script that reads only the status.

**Sequences.** A minified array has all its messages on line 1. A message's sequence is its line number, or the previous sequence plus one if that is higher, which equals 0.1.0's
numbering on every input that 0.1.0 accepted.

FastCSV's `trimWhitespacesAroundQuotes` would have handled `3, "van-1"`, and `allowExtraCharsAfterClosingQuote` the trial parses under a wrong delimiter. The second is deprecated for removal,
so a trial parse that fails simply yields no more candidates, and a field modifier strips spaces and the quotes behind them.

## Result

Of 126 generated variants of a CSV, a JSON Lines and a JSON array sample, none is misread. 13 are refused with their line and cause: Markdown fences, a comment, `NaN`, `Infinity` and
a trailing comma in JSON, a row of units, and a total row. Dates and numbers in other spellings pass through as text, since only the module knows its columns.
