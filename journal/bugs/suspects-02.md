# suspects/02: removals dropped data with no confirmation

**Found by** an independent, model-run test of the manual's caveats.

**How it showed.** Each of these exited with 0: `stream remove` of a stream for which forwarded messages waited; `stream remove` and `tenant remove` with unread outputs and dead letters; and `subscription delete` or `--replace-default` beside a subscription that was further ahead.

**Cause.** The checks tested proxies. They counted subscriptions instead of comparing cursors, and counted only the outboxes *from* a stream. Replacing `default` and removing a tenant had no check.

**Fix.** Every such change goes through `CheckedRemovals`, and one partition request, `FindUndelivered`.

- For each stream with outputs that the deleted subscription has not committed, a partition lists the subscriptions that have passed one of them. The change is refused if, in any partition, that covers all subscriptions that remain. Those are read when the change is decided, so two concurrent deletions cannot rely on each other.
- A stream's removal counts its unread outputs, its dead letters, and the messages from and to it. A tenant's does so for all of its streams.
- Any of the tenant's streams could forward after the poll, so all are held during it (`RevisionRounds.checkWhileAllHeld`). A first poll without the hold spares them that pause if the removal is refused or a partition is down.

Comparing the cursors alone was rejected: a partition does not store a commit that passes no output, so equal progress can have different cursors. Holding only the removed stream leaves a window in which an acknowledged message is forwarded and dropped.

**Cost.**

- A script that removes a stream or tenant with unread outputs must pass `--discard-unread`. The request asks for the check, so clients of 0.3.0, which cannot confirm, are not refused.
- An unconfirmed removal needs all of the tenant's partitions before it is decided, and takes two polls and a hold, like a deploy.
- A catalog leader that still runs 0.3.0 makes only the checks of 0.3.0.
- A partition whose leader still runs 0.3.0 reports neither dead letters, nor incoming messages, nor other cursors. There the check is that of 0.3.0 until the node is upgraded.
- If the outputs between two cursors are not in memory, the partition assumes that there is one.

**Test.** `CheckedRemovalsTest`, and the simulator's `REMOVALS_CONSERVE_DATA` (`ConservationProbe`).
