# Copying plain JSON payloads

A send's body was decoded, each name and value became a string, and a generator encoded them again: 9% of the samples with 100 messages per request.

For a body that is ASCII without a backslash, the encoded payload equals its source without whitespace. So Jackson's byte parser only validates it (`skipChildren`), and the range between two token offsets is copied.
Any other body, and any refused one, goes through the general reader, so every error keeps its words. A parser of our own would be faster, but a second definition of JSON. A shared factory was rejected too: its table
of field names could retain 6,000 names of 50,000 bytes, so each request has its own.

| µs per message, three alternating runs, default JVM options | General | Plain |
|---|---|---|
| 1,000 per request | 0.85, 1.09, 1.09 | 0.74, 0.74, 0.74 |
| 1 per request | 2.32, 2.68, 2.56 | 1.85, 2.14, 1.93 |

The guess that JSON is this path's cost was wrong: the [whole path](light-load.md#results) gained 7 to 12%, within the noise. A hundred messages spread over 63 partitions, so the work per frame and entry dominates.
It adds no latency, but a refused body is parsed twice. 295 lines added, with tests and some streams removed from small requests, and 39 deleted.
`PlainJsonPropertyTest` compares both readers on 20,000 random and mutated inputs, and at each limit. No bug was planted to see it fail.
