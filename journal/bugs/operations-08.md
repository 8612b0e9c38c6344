# operations/08: a backup of 100,000 tenants cannot be restored

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** `create` and `verify` succeeded, and `restore` failed with `TOO_LARGE` from about 93,000 tenants.
- **Cause:** `BeginRestore` carried every tenant. Two later steps had the same limit in the catalog's transaction: setting the default quotas rewrote every tenant, and `token resume --all` every token.
- **Fix:** `BeginRestore` reserves the ids, and `RestoreTenants` creates 2,048 at a time. The tenants get the backup's default quotas at once, so the last step rewrites none. `token resume` takes 8,192 tokens at a time. One reply still has the whole catalog, so `create` needs a `reply_bytes` pool that holds it; an export of 150,000 tenants and tokens failed with `memory-mib=1536`. `tenant quota --default` still rewrites all tenants in one change, and is refused with `TOO_LARGE` above 16 MiB of them.
- **Cost:** A restore above the old limit needs cluster version 6. `token resume` of over 8,192 tokens is no longer atomic, and has an audit entry for each part.
- **Test:** `ManyTenantsRestoreTest`, with 150,000 tenants of the longest name and a token each.
