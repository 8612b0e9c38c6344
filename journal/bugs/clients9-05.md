# clients9/05: clients of the original write to a copy at removed nodes' addresses

- **Found by:** An independent, model-run test of the fixes to the clients, connectors and examples.
- **How it showed:** Six nodes, three of them removed, and a copy at their addresses. Twelve runs of `pawl send` with the original's directory succeeded, but the original had 2 to 11 of the messages, and the copy the rest. Build b222fc28 has it too.
- **Cause:** `node remove` leaves the addresses in `client.properties`, and a copy keeps the cluster's id and tokens. With those addresses deleted, the original had all twelve.
- **Fix:** `node remove --data-dir` drops the addresses once the removal has finished. It takes them from the cluster's status, or else from the nodes' files. It also writes `config/node-N/removed`: otherwise
  `cluster init --output` would list the address again, and `node set-address` would take the directory for a copy, because its credentials lack a configured address.
- **Cost:** One status request before the removal. The command warns, and changes nothing, if no address would remain.
- **Limits:** Clients with their own lists, and directories from which an earlier build removed nodes, must still drop the addresses, as `docs/operations.md` says.
- **Tests:** `ClusterCommandsTest.credentialsDropTheAddressOfARemovedNode`, `ClusterDirectoryTest.addressOfARemovedNodeDoesNotReturn` and its three `removal...` tests.
