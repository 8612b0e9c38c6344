# `tenants` on separate machines

## The question

On one machine, nodes share caches, a disk and a loopback device, so it cannot show two things:

1. Does the rate per core of `tenants` hold from 6 to 24 machines? The target is 85%. With `fleet`, release 0.1.0 kept 25% on sixty.
2. How long does a key stall when a whole zone is cut off under load? The target is 2 s.

The smallest clusters that answer this have 6 and 24 servers of 4 cores, in three zones.
