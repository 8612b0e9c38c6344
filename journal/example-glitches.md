# Example modules that tolerate glitches

## The problem

Each detector kept the newest device time and ignored older reports, so one report dated five years ahead switched it off for good. Each also alerted on one reading.
Of the 152 example tests that exist now, 54 fail on the binaries of 0.1.0.

The benchmark runs the same detectors, and its workload is defined as 32 changed bytes and about 1,000 instructions per callback. That leaves a detector 24 bytes.

## Time

| Option | Why not, or why |
|---|---|
| Reject times ahead of the server's clock | Does nothing for recorded data, a clock that jumps back, or a small error. The benchmark's busy vehicles also run ahead of real time |
| Accept a jump only when the next report confirms it | Two wrong reports in a row lose the state, and a tracker without a fix sends many |
| Two symmetric tracks, each report joining the nearer | A late report can turn the only forward track backward, and nothing then restores it |
| A live track and a spare copy from before the last gap | **Chosen.** A wrong time and a backlog in its original order look alike, and both are handled by changing roles. Any ascending sequence is followed within 10 minutes |

`driver_fatigue` needs 8 bytes per history, so it cannot afford the timeline's 12. It saves its bitmap at a jump and merges it back.

## Values

A median of three reports passes sloshing that alternates, and needs two stored levels per track. The fuel detector instead keeps an expected level, and the smallest difference
in the current run of reports. Confirming with the latest reading was rejected, because a spike on the third report of a refill would become the expected level.

A level of 0 is both the commonest dropout and an empty tank. It counts once per 20 s, so it takes a minute to confirm.

## What the tests found

- Reports up to 10 minutes after the backlog's position first counted as repetitions. After a wrong first report, or a clock set back, that blinded a detector for 10 minutes. The window is now 15 s.
- A deviation confirmed by a report with a wrong time alerted again on the resumed track.
- Filling a hole in a stretch that was already over the driving limit repeated the alert. This fault was in 0.1.0 too.
- The Java models, run on random mixes of glitches, exposed an unsigned wrap between the times 2^32 - 1 and 0.

## Cost

| Detector | Instructions in the benchmark, before | After |
|---|---|---|
| `fuel_theft` | 895 | 1,029 |
| `driver_fatigue` | 1,100 | 1,108 |
| `route_deviation` | 980 | 1,096 |

The mean rose by 9%, so throughput figures from before this change had slightly lighter guests. Wrapping longitudes with `f64.nearest` cost 36 more fuel than a comparison, because that
instruction leaves the dispatch loop.

On 1,533 real bus positions, `vehicle_distance` skips no row, and its totals are within 3 m of the earlier ones.
