# Retention without reading every backup

## The problem

`--keep N` must know which objects the kept backups need. It read each one's index for every partition: 28,800 requests for 120 backups of 240 partitions ([assumptions/05](bugs/assumptions-05.md)).

## Options

| Option | Verdict |
|---|---|
| Read in parallel | Needed, but not enough. On 32 threads at 20 ms it is 18 s for 120 backups, and 7 minutes for a day's, by calculation |
| Read only the oldest 16 kept backups, since no more share a pack | Wrong. A backup that overlaps another shares with an older one, and a binary is shared without limit |
| Run retention on its own thread | It deletes no object while a later backup runs, which would then be most of the time |
| List the shared objects in the manifest | Every process would still read N manifests, each with the whole catalog: 10 MB at 100,000 tenants |
| Name each backup's base in an empty object's name | Chosen. The listing that retention needs anyway has them all |

A backup needs only its own objects and some of those that its base needs. So if its base is kept, it is enough to keep its own. Only a backup whose base is gone or unknown is read, usually the oldest.
The base is in the name, since a flipped bit in the content could name another backup. An earlier release deletes these objects as unused, which only makes a later one read more.

## Measurements

One run each, with 240 partitions and a local S3 server that waits 20 ms per request, on 4 shared cores:

| | Kept | From the first backup to the second | Reads meanwhile |
|---|---|---|---|
| Before | 120 | 677 s | 29,406 |
| After | 120 | 27 s, within the interval | 729 |

## What remains

Each cycle lists the target's objects three times, at 1,000 names per request. That is about 90 requests for 120 backups, and about 2,100 for a day's, which exceeds the default interval.
