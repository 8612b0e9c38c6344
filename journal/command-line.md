# The speed of `pawl send` and `pawl outputs`

**Problem.** [One run](measurements.md#the-command-line-and-a-restart) of `bench/measure-cli.sh` took 21 to 24 s to send 10 million rows and 14.5 s to print their outputs,
while the Java client sends over 2 million messages a second. Part of that was the busy host: the same code later took 13 to 17 s and 8 to 11 s.
[Earlier changes](client.md#the-commands-speed) are with the client.

## Profile

async-profiler, on 5 million CSV rows with three local nodes and a load average of 9 to 16. One thread did nearly everything.

| Command | CPU time of its thread |
|---|---|
| `send` | 1.7 s to validate the file, 2.3 s to parse it again, 1.8 s to submit. A fifth of the parsing tested each row for a total's label |
| `outputs` | 3.0 s, of which 0.5 s formatted times. Collections paused it for another 0.5 s |

## Changes

1. Less work per row: the payload's buffer takes no lock, one matcher is reused, and consecutive outputs with the same time share its text.
2. `PrefetchingRowReader` parses a file on a second thread, in chunks, while the first submits. Standard input is not prefetched, since a row would wait for its chunk.

`bench/measure-cli.sh` on an idle 32-core VM, in alternating runs with the same nodes' code; seconds for 10 million rows. Change 2 does not touch `outputs`.

| Command | Before | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| `send`, CSV | 13.6, 13.7, 16.4 | 14.4, 11.2, 14.0 | 10.2, 11.6, 13.8 |
| `send`, JSON Lines | 13.5, 14.2, 16.5 | 13.4, 12.8, 14.1 | 10.9, 12.4, 14.6 |
| `outputs` | 8.7, 9.5, 10.9 | 6.8, 6.9, 8.7 | 6.6, 6.9, 8.6 |

With one row, each command took 0.5 to 0.7 s in every build. An earlier pair, before against both changes, gave 13.9 and 10.0 s for CSV, 13.4 and 10.7 s for JSON Lines,
and 7.6 and 6.0 s for `outputs`.

The same builds with 5 million rows, on an 8-core VM that reached three 8-core nodes with TLS through a tunnel:

| Command | Before | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| `send`, CSV | 12.7, 10.1, 11.8 | 12.9, 12.9, 11.3 | 13.7, 11.6, 12.6 |
| `send`, JSON Lines | 11.3, 12.2, 12.5 | 13.6, 13.5, 11.4 | 10.9, 12.8, 13.5 |
| `outputs` | 6.1, 5.7, 6.4 | 4.8, 5.1, 4.8 | 4.4, 4.7, 5.5 |
| Validation alone (a bad last line), CSV | 4.0, 3.3, 3.2 | 3.4, 3.1, 2.9 | |
| The same, JSON Lines | 4.2, 3.7, 3.9 | 3.9, 2.7, 3.4 | |

**There `send` gained nothing, and its medians are 5 to 7% worse**, which is within the runs' spread. Those nodes took about 600,000 messages a second from every build.

## What remains

On one machine, the nodes now set the pace after the validation: they applied about 1.5 million messages a second, with the submitting thread busy for 60% of that time.
The example module parses JSON in the interpreter, for 4,200 fuel a message, and emits an output for each; the workloads behind the Java client's figure emit far fewer.

| Option | Verdict |
|---|---|
| Raise the tenant's quotas | Wrong guess: 1,000,000 messages a second looked like the limit, but it applies to each loop. Quotas 100 times as high gave 7.1 s against 6.7 to 7.1 s |
| Send during the validation | Rejected: a bad line would leave a file half applied |
| Keep the validated rows, in memory or in a temporary file | Not built: the second parse is now off the critical path |
| Validate parts of a file in parallel | At first rejected, since only a parser that starts at the beginning knows whether a line break ends a row. But a part that ends inside a row is invalid, so a verdict of "valid" holds, and anything else is left to one thread. Built as `ParallelValidation` |
| Test only the last row for a total's label | Rejected: looking ahead delays each row of a pipe until the next |

The readers before and after the changes returned the same rows and errors for 88 variants of a CSV and a JSON Lines file, as people and spreadsheets save them.

## A command's start

`pawl tenant list` takes half a second. Opening 60 jars takes a tenth of that, picocli's model a third, and the first use of the client most of the rest. Four alternating runs on a loaded machine, in seconds:

| JVM options | Runs |
|---|---|
| None | 0.56, 0.50, 0.53, 0.53 |
| A static class-data archive | 0.48, 0.42, 0.42, 0.37 |
| An ahead-of-time cache | 0.39, 0.38, 0.41, 0.43 |

Both gain less than expected, because picocli is compiled for Java 5, and the JVM leaves such classes out, with those that depend on them. Neither was adopted: a cache fits only one build of the JDK, so a release would
have to create and invalidate one in each user's home directory, to save 0.13 s.
