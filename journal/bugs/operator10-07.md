# operator10/07: A removed node that still ran led `node set-address` to the original

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A stopped copy was configured at the addresses of removed nodes that still ran. The command for the copy changed the address of the original's node 1.
- **Cause:** The command took any answer at a configured address for one of the directory's nodes.
- **Fix:** It is refused if a node that is no member in the directory answers at a member's configured address.
- **Cost:** If a member whose files are elsewhere has taken such an address, the command needs `--address`.
- **Test:** `ClusterCommandsTest.setAddressRefusesARemovedNodeAtAConfiguredAddress`. Without the fix it fails for the missing refusal; the changed address showed only on a cluster of six.
