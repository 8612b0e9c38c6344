# What may follow a failed send

A partition keeps one mark per source, and calls everything at or below it a duplicate. So whenever a message overtakes one that did not apply, the repeat of that one
is answered falsely.

## Named sources

**Problem.** The reported case was an interrupted `send`. Listing every way in which a message stays out of its chain gave two more: `trySend` returning false, and a
caller who resends the first failed message but not the second. The client also rewound a chain to the predecessor of its first failure. If that message was `UNKNOWN` and
its successor had been acknowledged, every later message named the wrong predecessor.

| Option | Verdict |
|---|---|
| Require a new open after any failure | Simplest, but resending is released behavior |
| Remember only the first and last failed sequence | Sequences have gaps, so a skipped one between them cannot be seen |
| Track the highest acknowledged sequence, and rewind to that | Fixes only the `UNKNOWN` case, and adds a read to every acknowledgement |
| **Never rewind: each submitted message keeps its predecessor, and failed ones are remembered** | Chosen. The partition itself then refuses to skip one |

A source remembers up to 100,000 failed messages, and must be opened again beyond that. One case remains that no client can see: a caller who opens the source again and
omits a failed message has declared it a gap.

## HTTP batches

**Problem.** Requests of a token shared one ephemeral source, which goes on by itself once its failed messages have drained. In a batch of 10,000 whose first 100 were
refused, 9,831 later ones applied. A refusal also failed whatever other requests had pending behind it.

A new source for each request would fix both, but 22,000 single messages a second would fill the source quota of 63 partitions in under 3 minutes. So a batch borrows a
source from a pool, which recovers only from the failures of earlier batches. The number of sources follows the number of concurrent requests.

## The status of a partial result

`curl --retry 3` applied one message four times, because a partly applied batch was answered with 429.

| Client | Statuses that it can be told to retry, or retries by default |
|---|---|
| curl 7.88 (manual) | 408, 429, 500, 502, 503, 504 |
| urllib3 2.7 (`Retry.RETRY_AFTER_STATUS_CODES`) | 413, 429 and 503, with `Retry-After` |
| nginx (`proxy_next_upstream`) | 403, 404, 429, 500, 502, 503, 504 |
| HAProxy (`retry-on`) | 404, 408, 425, 500 to 504 |
| Envoy (`retriable-4xx`, `5xx`) | 409, every 5xx |

That rules out 409, and also 504, which an unknown outcome had been given in the belief that clients leave it alone. 207 is a success to `curl --fail`, and 422 already means a
reused key. So the status is 424. With an idempotency key a retry is right, and the cause's status stays.
