# Clones caused thousands of elections in the original

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** Clones that kept `address` kept replacing the connections of running nodes.
- **Cause.** The newest connection of a node id won.
- **Fix.** The greeting ends with a process id. If two processes claim one address, the receiver connects to it, and refuses the one that does not listen there.
- **Cost and limits.** A peer that restarts beside its half-open connection needs one more round trip. A clone of a node that is down cannot be told from it.
- **Test.** `PeerLinkTest.cloneWithTheSameAddressDoesNotSupersedeTheProcessThatListensThere`.

## A clone that connects first

Suspected by reading, and it showed: a node that had just restarted had no connection to compare the clone's with, so it accepted the clone's frames until the original connected.
The receiver now probes every process id that it has not accepted last, which also replaces the comparison of connections. That costs one more connection per pair of processes,
and up to 2 s once if the peer can connect but cannot be reached. The test's second case, in which the clone is first, failed before the change.
