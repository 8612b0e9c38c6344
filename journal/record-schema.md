# One schema for control messages and catalog rows

## Problem

`RecordCodec` wrote a record as its components in order, with no tags. It served requests, replies, messages between control loops, catalog rows, the node's
identity and the bodies of outputs and dead letters. So a new component of `Quotas` changed the disk, and no message could gain a field without breaking
every reader. Nearly every fix of administration, versions and cursors adds a field.

## Options

| Option | Result |
|---|---|
| `.proto` files and generated classes | Not built. The released Java client returns these records (`Quotas`, `Output`, `ModuleDefinition`), so each of about 100 types would exist twice with a mapper in each direction, and the servers would lose their exhaustive `switch` over sealed types |
| Jackson with CBOR | Not built. It keeps the records, but adds three jars to a client that is documented, and checked in CI, to need only `java.base` |
| Records in the Protocol Buffers wire format | Chosen. `WireWriter` already had varints and delimited bytes, so tags, defaults and skipping took about 100 lines. `protobuf-java` is a test dependency, and checks the bytes in both directions |

A field's number is its position. Explicit numbers would allow deleting a component, at the price of an annotation on each of about 350. A component that is
no longer used stays until its record is replaced.

The first draft skipped fields that had their default value, as proto3 does. Writing every field is simpler and costs two bytes each, off the per-message path.

## Stored data

Format 1 has hand-written readers (`CatalogFormat1`, `IdentityStore.readStored`) that construct the current records. A reader that reflected over frozen copies
of the records would have been shorter, but with explicit constructor calls a new component does not compile until someone decides what old data means for it.

Output and dead-letter bodies and the settled membership keep their 0.1.0 bytes, now written by hand: they had no version byte, and outputs are on the per-message path.
