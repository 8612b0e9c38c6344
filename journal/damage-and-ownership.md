# Containing damage, and binding files to their node

## The problem

In release 0.1.0, any failed checksum stopped the node, and its next start emptied all of its replicas. I flipped one bit of one old message on each of three
nodes and replayed that key: two nodes stopped and marked their data damaged, because the client retried on the next leader. Damage that nothing read was never found.
And a node that was given another cluster's `data/state` served that catalog.

## Damage

The rule is to lose only what the damage makes unusable.

- **A segment** holds every group's entries, so rebuilding what it touches would rebuild everything. But an entry is needed only until its group flushes. So a damaged
  segment is forced out of the log, by the mechanism that already serves the age limit. Only a group that must read an unflushed entry first is rebuilt.
- **A damaged checkpoint** of an older segment only gives each group's last ordinal before that segment. The successor's ordinals are a safe replacement.
- **A run** cannot be skipped, because older runs would show values that it had replaced. Its group is deleted, log and hard state included, so replication sees
  an empty replica that has lost data.
- **The manifest and the newest segment** describe all groups, so damage to them at start-up still empties the node. A second copy of the manifest was not built.

A damaged group could be rebuilt by a restart or in the running node. A restart is simpler, but a scrubber that stops healthy nodes would be switched off, so the
replica is replaced in place. Its runs are moved to `damaged-N/` before anything else. That also makes the finding durable with no marker file: after a crash, the manifest lists missing runs.

The scrubber has a cost. It turns latent damage into an empty replica at once, also when the group has no other replica or one of its peers is down, and that
group then waits for the operator. Deferring the rebuild until the peers are normal would keep such a group serving until something reads the damaged block. That is not built.

A read error counts as damage only in the scrubber and in a replay. Elsewhere it still stops the node, because an error that all nodes share, such as a wrong
alignment, must not empty all replicas. The scrubber first took a single failed read for damage, so one timeout of a network disk emptied a healthy replica; it
now reads three times.

## Ownership

The cluster id is unknown when a directory is created, so it cannot be the only binding. The WAL already had a random id, which format 1 segments carry too. It became the
directory's id in the manifest and the runs. The cluster id and node id are added once the node has joined. They make the message useful, and they separate two nodes
that were cloned from one unused directory. `storage.owner` is outside `data/`, so that a replacement of all of `data/` is refused too.

Owners are compared before recovery, to which a foreign file looks damaged. That takes one small read for each segment and run at start-up.

A format 1 store names no owner, and its rows mean nothing to `storage`. So the node passes in a check, which compares the catalog's cluster id with the identity in
the WAL before the migration writes anything. The manifest is migrated before the WAL, so a format 1 manifest beside a format 2 segment was put there later.
