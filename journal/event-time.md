# Event time in the Rust SDK

## Problem

Trackers upload backlogs out of order, and some have wrong clocks. Every telemetry module needed its own reorder buffer, and its own byte layout to store it in. The options below were compared on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does the watermark live? | In each instance's state. It then needs nothing of the host, and replay and rebuild cover it | One per partition, as in Flink. A vehicle that was offline would find its whole backlog late because others had moved on |
| What does a fast clock do? | An event moves the watermark at most as far as one of the callback's time | Only a limit on future events. An event just inside that limit would still make punctual ones late |
| What if the buffer is full? | The watermark rises, so the oldest event is processed early | Dropping an event, or trapping at 64 KiB, after which no report of the key could apply |
| What happens to a late event? | It is returned as a `Result`, which Rust makes the module handle | A policy option. Emitting, counting and trapping are each one line |
| How is state typed? | `serde` with bincode, behind a feature | A macro of the SDK's own, which would need no dependency but would know no library's types. JSON, whose changing lengths would move every later byte of a delta |

A backlog is still exposed to one wrong time: a report from last week that claims today's date makes the rest late. The C examples' `timeline.h` shows a rule for such glitches.

A path dependency inside a project is a member of its workspace, and Cargo resolves a member's optional dependencies. The generated project excludes the SDK, so it still builds with no registry.

## The tutorial

Its model is in Python, and shares no algorithm with the modules: it sorts the whole file, and tests polygons by half-planes instead of rays. All 3,031 trips, 600 hours, 691 rejections and three depots matched at the first
run, with each node killed once and then all three. A callback of the first stage takes 16,300 fuel on average.
