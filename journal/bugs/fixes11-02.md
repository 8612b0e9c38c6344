# fixes11/02: `node remove --data-dir` reset the owner and mode of `client.properties`

- **Found by:** An independent, model-run test of recent fixes. It is a regression of d27efe11.
- **How it showed:** After root ran the command, a file of 1234:1234 with mode 640 belonged to root with mode 600, so a connector under another account could not read it.
- **Cause:** Each change of the addresses moved a new private file over the old one. `node set-address` and the addition of nodes did so too.
- **Fix:** The new file gets the old one's group, permissions and owner before the atomic move.
- **Cost:** An account that may not assign that group or owner still replaces the file, with a warning. An access control list is not copied, and its mask becomes the group's permissions. Nodes' configuration files and keys are still written with mode 600.
- **Test:** `ClusterDirectoryTest.removalKeepsTheOwnerAndPermissionsOfTheCredentials`, which changes the owner only when it runs as root.
