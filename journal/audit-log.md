# The audit log

## The problem

Erasing a key or removing a stream left no record, and every token reached a whole tenant.

## Changes of the catalog

`ChangeExecutor` already decides each change once, and stores its result in the same entry. The audit row joins that transaction, so retries and failovers need nothing more.

## Changes of partitions

| Option | Verdict |
|---|---|
| Withhold the success until the catalog has the entry, as erasures already did for the ledger | Chosen: one interceptor serves both. It costs a catalog commit for each change, and `OUTCOME_UNKNOWN` while the catalog has no leader. An entry is lost only if the node exits and the client, which got no success, does not repeat |
| Write an intent first, and the result afterwards | Loses none, but takes two commits, and no put could even apply without the catalog |
| A log in each partition, merged by the reader | Atomic, and independent of the catalog. But listing needs every partition, and each needs its own bound and purge of removed tenants |
| An outbox in each partition | Closes the gap, for a row kind, two record types and a forwarding protocol |

Only the first was built. A bulk command sends a request for each partition and page, with no common id. An import of 2 million instances is about 8,000 requests, and would evict the tenant's whole log, so equal reports within a minute share an entry.

## The bound

A cap for each tenant alone allows 100 million entries with 100,000 tenants. Evicting from the largest tenant, as the ledger does, lets one tenant's changes evict another's. So a tenant evicts only its own entries, and in a full log it stops growing at 8.

## Tokens for one stream

`Principal.canReach(tenantId)` is false for such a token, so code that has not been adapted refuses it. It names its stream by name, which survives a restore. The stored hash of its secret covers that name: a restore by release 0.2.0 drops the unknown field, and the token then fails instead of reaching the whole tenant.

It cannot deploy, because a module can `send` to its tenant's other streams.

## Planted bugs

| Bug | Caught by |
|---|---|
| The catalog records a repeated report again | `CHANGES_ARE_AUDITED`, in 8 of seeds 1 to 10; `ChangeReporterTest` |
| A partition lets a stream's token reach its whole tenant | `TokenAccountabilityTest` |
| The interceptor does not check the caller's scope | `ChangeReporterTest` |

## What it found

- A partition answers a known change id with the stored success before it authorizes the request. The interceptor of erasures trusted that success, so a tenant could enter another tenant's key into the ledger, and a restore would have dropped that key. The interceptor now checks the caller's scope.
- `source delete` first made two entries, because it deletes several source ids and each entry named its id.
