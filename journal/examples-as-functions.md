# The examples compute a stated function

## The problem

Seven known wrong answers were in the examples: fatigue-edge, backlog-distance, kafka4/02, clients8/03, clients10/01, user/12 and missed-thefts. Each module guessed, when a report arrived, whether it was live,
a backlog, a repeat or from a wrong clock. Over ten commits had changed those rules, and the README listed eleven limits of the detectors alone. Nothing said what the right answer was, so
the tests compared each module with a copy of its own algorithm.

## The design

A module is a fold over the reports in the order of device time. `window.h` keeps the newest 256 (1,024 for the distance) in a ring, and the fold's state after the older ones.

| Question | Option | Why not, or why |
|---|---|---|
| When to alert | Once a report leaves the window | Final, but up to 256 reports late, and a parked vehicle needs timers |
| | At once, and only on evidence that no late report can undo | There is none: a late report can split three consecutive ones, or end a break |
| | At once, and retract | **Chosen.** The module folds the newer entries with and without the new one, and emits the difference. A backlog that arrives newest first can move an alert many times |
| The window's bound | A duration | No bound on the state, and one report from the future empties it |
| | A count | **Chosen.** A backlog in order may then have any length |
| Times in the future | Accept them | 256 of them reject every later report, for years |
| | Reject by the server's clock | **Chosen**, although [the first design](example-glitches.md) avoided that clock. Recorded data is in the past, and the benchmark, which runs ahead, has its own copies now |
| Idling in a gap | 4 liters for each hour | A clock that steps ahead explains any loss, which was missed-thefts |
| | For 5 minutes at most | **Chosen.** Real idling with the tracker off becomes `fuel_unexplained` |
| Driving time after a fault | Start again | One odometer glitch hides a limit |
| | Continue | Wrong times inside a break raise a false one |
| | Continue, under another name | **Chosen:** `driving_limit_uncertain` |

Two cases remain for which no design has an answer, because their reports equal those of another trip. The function is defined on device time, so it answers for the other trip.

- A parked vehicle is robbed while its clock steps back. That equals a refill whose earlier reports come late. The loss shows once the clock passes its old time, or the reports are rejected as too old.
- Reports from just before a silent break carry times inside it. That equals two short stops. A silence that starts with a moving report is unmeasured, so the limit is reported as uncertain.

## Cost

The most fuel of a callback on 600 reports in order, or 1,500 rows, from `pawl module run`:

| Module | C, before | C, now | Script, before | Script, now |
|---|---|---|---|---|
| `fuel_theft` | 502 | 69,586 | 125,842 | 1,338,200 |
| `driver_fatigue` | not measured | 52,778 | 236,236 | 1,336,946 |
| `route_deviation` | 332 | 12,834 | 114,594 | 1,219,036 |
| `vehicle_distance` | 3,196 | 93,444 | | |

A detector's state grows from 24 bytes to 4 KiB, of which a report in order changes one entry and the header. The first scripts folded the whole window for each report, at up to 11.5 million fuel; they now store the
latest summary too, and the rest is mostly the state's JSON. C still folds, which is simpler.

On `route14_outbound.csv`, each of the eight buses has one unmeasured step of 5.0 to 8.5 km, which the old module counted as a straight line.

The examples lost 1,227 lines and gained about 900, with the conversions from 0.2.0. Their tests lost 994 and gained 794. `bench/src/main/c/detectors` keeps the old sources, which build to the same bytes.

## Tests

`anyOrderWithinTheWindowEndsAtTheReferenceResult`, in `DetectorExamplesTest` and `VehicleDistanceTest`, shuffles and repeats random trips with glitches, and compares with a reference on the whole list. The fuel reference is the
README's maximum over pairs of reports, not the module's recurrence. `everyPermutationOfAShortIncidentEndsAtOneAlert` tries all 720 orders of six reports.

With the old binaries, the first fails at seed 0 for all four modules, and the second for two detectors. A cluster of 0.2.0 with all seven old modules was also restarted as 0.3.0, and each module converted and then alerted once.

The four expected failures of `vehicle_distance` pass unchanged. The three of the detectors demanded a guess, and now demand the explicit unknown. Tests of the deleted guesses went with them, such as that a wrong clock does not change the distance.

## Timestamps

`parse_time` stopped at the first character that it did not know, so `01:00:00 PM` and `02:00:00 +0100` were read as UTC, and no field had a range. It now reads up to the closing quote, or rejects the row.
`timestampIsUnderstoodWholeOrRejected` compares 5,000 mutated times with `java.time`. The old binary failed it with `20:30:460Z`.

## Comparing the scripts with the binaries

The rewrite left one shuffled trip per detector, with the timers compared only at its end. On a loaded machine, a shuffled trip of about 450 reports costs 2 to 10 s of CPU, and an ordered one 0.5 to 0.9 s, so
four shuffled trips per detector took 75 s. Each detector now gets one shuffled and two ordered trips: 4,000 reports in all, in 17 s. Outputs and timers are compared after each report and each fired timer.
A script without its `cancelTimer` fails at seed 0.
