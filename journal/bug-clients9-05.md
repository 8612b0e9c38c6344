# clients9/05: clients of the original write to a copy at removed nodes' addresses

- **Found by:** An independent, model-run test of the fixes to the clients, connectors and examples.
- **How it showed:** Six nodes, three of them removed, and a copy at their addresses. Twelve runs of `pawl send` with the original's directory succeeded, but the original had 2 to 11 of the messages, and the copy the rest. Build b222fc28 has it too.
- **Cause:** `node remove` leaves the addresses in `client.properties`, and a copy keeps the cluster's id and tokens. With those addresses deleted, the original had all twelve.
- **Fix:** None: it was found too late for an attempt. `node remove` should drop the addresses. That needs care, since `ClusterDirectory.listNodeAddresses` takes a directory for a copy if its credentials lack a configured
  address, and it does not help clients with their own lists.
- **Test:** `ClusterCommandsTest.credentialsDropTheAddressOfARemovedNode`, which is expected to fail. It shows the cause, not the misdirected messages.
