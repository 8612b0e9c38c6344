# leads8/set-address: `node set-address` for a copy also contacted the original

- **Found by:** A model-run reading of the code; a test on real processes then showed it.
- **How it showed:** For a copy at the addresses of removed nodes, the command was refused because a node ran at two addresses.
- **Cause:** `client.properties` keeps the addresses of removed nodes, so it agreed with the copy's files, and since [leads5/05](bug-leads5-05.md) all of its addresses were then used.
- **Fix:** The command first polls the configured addresses. If a node there reports a registered address that `client.properties` lists, only the configured ones count.
- **Cost:** One more poll if the file lists further addresses. If none of such a copy's nodes runs, contrary to the documented steps, its directory still looks like one whose other nodes' files are elsewhere.
- **Test:** `ClusterCommandsTest.copyAtTheAddressesOfRemovedNodesNeverReachesTheOriginal`.
