# A delayed override accepted a later loss

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** A proxy delivered it a minute later to a node that was cut off, which overwrote 20 messages.
- **Cause.** The node checked only that the connection was open.
- **Fix.** The request carries the boot ids and monotonic clocks of the status that the command has read, and expires 20 s after it. The same limit holds between nodes, where a pause or a hung disk could delay it.
- **Cost and limits.** The command must be repeated if a node starts or stops while it runs. A request from an older command line is not checked.
- **Test.** `DataLossTest.overrideIsRefusedIfTheStatusBehindItIsOutdated`.
