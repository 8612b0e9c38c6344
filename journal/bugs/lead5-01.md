# Sole survivors waited beside a free node

- **Found by** an independent, model-run rerun of earlier reproductions.
- **Symptom.** After two of four nodes were given up, partitions with one survivor served nothing for `replace-after-seconds`.
- **Cause.** Since `bug-known-10.md` they need a second voter, and the controller still waited for the lost nodes.
- **Fix.** The controller treats a silent node as dead at once if a group has continued without it by an accepted loss. It sees that in the memberships, so every later leader does too.
- **Cost and limits.** A node that was given up and returns gets its replicas back by rebalancing.
- **Test.** `DataLossTest.spareNodesReplaceTheLostVotersAtOnce`.
