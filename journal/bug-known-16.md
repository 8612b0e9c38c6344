# Clones caused thousands of elections in the original

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** Clones that kept `address` kept replacing the connections of running nodes.
- **Cause.** The newest connection of a node id won.
- **Fix.** The greeting ends with a process id. If two processes claim one address, the receiver connects to it, and refuses the one that does not listen there.
- **Cost and limits.** A peer that restarts beside its half-open connection needs one more round trip. A clone of a node that is down cannot be told from it.
- **Test.** `PeerLinkTest.cloneWithTheSameAddressDoesNotSupersedeTheProcessThatListensThere`.
