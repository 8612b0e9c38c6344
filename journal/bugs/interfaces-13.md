# `module run --state` lost a timer that was due before the first row

- **Found by** an independent, model-run test of the interfaces. A report at 11:00 moved the listed timer of 10:10, so its alert never appeared.
- **Cause.** The clock started at the first row, and an overdue timer waited for the next millisecond.
- **Fix.** With `--time-field`, the clock starts at the earliest deadline. One before 1990 means "at once", and fires at the start: a timer that sets itself to 0 would otherwise run once for each millisecond since 1970. Without that option, due timers fire before the first row too.
- **Test.** `ModuleRunTest.listedTimerFiresBeforeALaterFirstRow`.
