# Delivering alerts to webhooks

## The problem

The only way to a tenant's endpoint was the example worker, which read one subscription to all tenants. It has one cursor, so the first alert that a receiver refuses stops all that follow.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a webhook stored? | As a connector binding in the catalog, which already follows its stream and subscription through deletions, backups and restores | A field of `Subscription`: every token that can describe the stream would get the secret |
| How does the connector learn of changes? | It asks four times a second with a digest of all webhooks, and gets an empty page while that is current | The catalog's version changes with every deploy and audit entry, so it would list everything again and again |
| How does it read? | One consumer for each subscription, on a virtual thread, all sharing the `OutputWatcher` of the HTTP gateway | One reader of all streams with a queue for each webhook: a failing one's queue must be dropped and read again, which is a second path |
| What does a failing webhook hold? | Nothing. It closes its consumer for the backoff, and remembers which later outputs were accepted | Keeping the failed output as a probe would send an erased key's alert, and would ignore an operator's commit past it |
| Which HTTP client? | Apache HttpClient, whose resolver is pluggable, so the guard's answer is the address that gets the connection | The JDK's resolves by itself, so a name could change its address after the check |
| Redirects | A failure | Following them needs the guard again, and changes where signed data goes |

These were decided by reading, and only the chosen design was built. Its figures are in [the guide](../docs/webhooks.md#speed).

The first benchmark started the connector before the load, and showed a p99 of 69 ms from the first second. That was too kind: a restart happens under load, and the first 5 s then have a p99 of 1.1 to 3.6 s, which misses the target of 250 ms. The likely cause is a cold JVM that opens thousands of connections for the backlog of its own start. It was not profiled, and no remedy was tried.

Two traps were avoided. The HTTP client's default of five connections for a host would let one hanging tenant block all that share a provider. And a name lookup is a native call, which blocks a virtual thread's carrier, so lookups run on platform threads.

A backoff closes the consumer and reads its pages again, so a request is first repeated for half a second.

A planted bug that moved the cursor past a refused output survived the end-to-end test of failing webhooks, whose receivers refuse all outputs or recover within the quick retries. `DeliveryProgressTest` was added for it.

## Not built

`Retry-After` and 410 get no special treatment, a rotation has no period with two signatures, and one connector cannot be split into shards.
