# `module run --time-field` misread or refused common times

An independent, model-run test of the interfaces found three faults of `RecordedTimes`. The tests are in `ModuleRunTest`.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| interfaces/04 | `20180503150957` ran in the year 2609, and a spreadsheet's serial date in 1970 | Any number below 10^14 was an epoch time | Fourteen digits are a date and time. Other numbers must give a year from 1990 to 2199, which excludes serial dates and 8 or 12 digits | `refusesANumberOfAnotherFormOrAnImpossibleDate` |
| interfaces/05 | `+0000`, `+02` and `20180503T150957Z` were refused as not ISO 8601 | `ISO_DATE_TIME` has only the extended format | One formatter with optional separators | `runsAtRecordedTimesFromAStartingState` |
| interfaces/14 | A column `TIME` was missing, although `VEHICLE_ID` was found | Only the reader of keys ignored the case | So does this one, if no name is equal | `exportThatIsGroupedByKeyRunsInTheOrderOfItsTimes` |

**Cost.** Seconds since the start of a trip are refused too: they cannot be told from serial dates. Ten digits of `yyyyMMddHH` equal the epoch seconds of 2033 or 2034, and are still read as those.
