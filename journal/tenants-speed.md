# Following the bottleneck of `tenants`

## Problem

On 32 cores, [`tenants`](native-tier-cluster.md) held its limits only at 60,000 messages/s, and over half of its 190 µs per message was not attributed.

## Spare bytes in instances

An instance is one array of exactly its size. A JSON state changes its size with most messages, so each replica allocated a new array, which lived until the key's next message. The young collections
copied all of those, and promoted most. A state that changes its size now gets a sixteenth to spare, and keeps its array until it outgrows it or leaves three times that unused. Other states take no more memory.
