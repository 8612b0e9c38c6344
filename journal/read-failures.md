# An exception in a request fails only that request

## Problem

features/17 showed that any unexpected exception on an event loop stops the node, and that the client then repeats its request on the next leader. So one bug in one read, with a `read` token, took a majority. Known places that could still throw: `RecordedTimers.applyEvent` and a replay's `undo` at a hole that an accepted loss leaves, `BackupReader`, and `WebhookCommands`.

## Rule

A node stops only if an exception interrupts a change of replicated state. Otherwise it logs the exception, counts it in `pawl_request_errors_total`, and answers `INTERNAL`, which clients do not retry.

| Where a request runs | What confines it |
|---|---|
| Its decoding, its handler, its task's steps, a long poll, a callback of the store | The `RequestGuard` of its `Call` |
| A replay, rebuild or backtest, which outlives its calls | A guard of its own, whose failure the next step throws. The existing code then drops it and releases its memory |
| A suspended callback, a read of history, a fetch from a peer | The guard that was current when they started (`GuardContext`) |
| A query on the store's thread | `DeferredErrors` throws it again in the request's next step |
| A catalog command | It only writes a `Transaction`, so its exception is a refusal |
| A read on the control loop | `ControlLoop.onClientFrame`, `StatusService` |

A guard compares `LeaderLog.getAppendCount` before and after its step. A conversion that a read logs, and a proposal, restore the count once they are whole, so only an exception inside them stops the node.

## Options

- **A catch in `RequestQueue` alone.** It passes features/17, but misses the suspended slices and the history's threads and completions, where most of a replay runs. It would also commit half of a change.
- **A flag from a task's first append to its end.** A listing converts instances and goes on, so any later exception would still have stopped the node.
- **Failing the call that started a read.** A paged replay has answered that call long before the read ends. It would restart, fail again after the next answer, and never end.
- **Guarding every callback of the store by the current request.** Loads of instances and of the queues' indexes are shared with messages, and a dropped callback would leave them waiting for ever. They still stop the node: a replica that cannot decode its rows cannot apply its log either.
- **Reporting an exception in a history visitor as damage.** A scan notes that it has passed its start time before it parses that entry, so it would have reported success.

The catch in `Rewind.addEvent` stays: it skips one instance with a hole in its history, with `HISTORY_DAMAGED`, where `INTERNAL` would end the backtest of all others.

Simulations and in-process tests rethrow (`NodeEnvironment.onRequestError`), so no bug hides behind `INTERNAL` there.

## Cost

One increment for each append, and two small objects for each request. `Error`s, and exceptions in messages and timers, stop the node as before.

## Tests

`RequestErrorsTest` throws at each step of 15 kinds of read, and `ControlRequestErrorsTest` in the control loop. With the guard's catch removed, all 14 cases that use it fail.
