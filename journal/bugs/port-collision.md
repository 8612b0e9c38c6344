# port-collision: two local clusters get the same port

**Found by** CI, in which a node of `VersionCollectionTest` could not start: "Address already in use".

**Cause**, by reading; the log does not name the port's other user. `Ports.findFreeRange` drew random ports on which nothing listened. A port is unbound until its node's JVM has started, and while
that node is down, so another process could draw it too. CI starts clusters in many processes at once. Users could meet it with a stopped `pawl cluster up` beside a new one.

**Fix.** A user's processes allocate ports in turn, from a cursor in a locked file in the temporary directory, so a port returns only after 22,000 others. The MQTT tutorial's fixed ports moved out of
that range, and `SlowLinkTest` no longer releases an ephemeral port before its node binds it.

**Other options.** A lock or socket per port ends with `pawl cluster up`, before its nodes do. Another attempt with new ports does not help a node that restarts.

**Test.** `PortsTest.portsOnWhichNothingListensYetAreNotReturnedAgain`.
