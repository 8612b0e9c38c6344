# leads8/set-address: `node set-address` for a copy also contacted the original

- **Found by:** A model-run reading of the code; a test on real processes then showed it.
- **How it showed:** For a copy at the addresses of removed nodes, the command was refused because a node ran at two addresses.
- **Cause:** `client.properties` keeps the addresses of removed nodes, so it agreed with the copy's files, and since [leads5/05](leads5-05.md) all of its addresses were then used.
- **Fix:** The command first polls the configured addresses. If a node there reports a registered address that `client.properties` lists, only the configured ones count.
- **Cost:** One more poll if the file lists further addresses.
- **Test:** `ClusterCommandsTest.copyAtTheAddressesOfRemovedNodesNeverReachesTheOriginal`.
- **Second fix:** If none of the copy's nodes ran, the command still changed the address of a stopped node of the original. Now, if no configured address answers and a node with a configured id answers at a listed one,
  only the configured ones count, so the command is refused. A directory whose only files are stale ones of moved nodes then needs `--address`.
  The test is `ClusterCommandsTest.stoppedCopyAtTheAddressesOfRemovedNodesNeverReachesTheOriginal`.
