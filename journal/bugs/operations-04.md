# operations/04: a layout that was declared during the upgrade converts again

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A catalog leader of 0.2.0 gave layout 1 to a binary that declares 2. A later copy of the file ran `onUpgrade` on states that already had that form.
- **Cause:** A deploy trusted the inferred layout of the current version.
- **Fix:** A deploy with `on_upgrade` over an inferred version reads that version's binary. If it declares another layout, the deploy is refused, with the way out: a binary that declares the inferred layout. Correcting the old version's layout was rejected, since partitions have stored it, and an inferred layout also names the version that converts to it.
- **Cost:** Such a deploy reads one binary, and loads it only if its text has a declaration.
- **Test:** `IgnoredLayoutTest`.
