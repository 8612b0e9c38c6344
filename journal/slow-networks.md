# Slow and distant clients

**Problem.** A client closed a connection after 0.9 s of silence. At 2 Mbit/s its ping waited behind a 400 kB message, so the message never arrived, and at a round trip of 1 s no answer
was in time. Longer fixed timeouts would have slowed every failover on a local network.

| Case | Option | Verdict |
|---|---|---|
| Upload | Count the client's own writes as progress | Rejected: the kernel takes megabytes at once, and also from a paused node's client |
| | The node sends heartbeats while one frame keeps arriving | Chosen |
| Distance | Allow a multiple of the smoothed round trip | Rejected: a busy node would lengthen its own detection |
| | Allow four times the shortest round trip to any node | Chosen. It rounds to nothing on a local network. The first sample is the handshake, since a proxy answers the TCP connect by itself |
| Download | Extend a call while its connection receives bytes | Rejected: on a busy connection, a call that no node answers would never end |
| | Extend it while some frame has been arriving for over 0.5 s | Chosen, for at most 10 minutes |

The shortest round trip never rises, so a client that moves to a worse network must connect again. `SlowLinkTest` sends and reads 1 MiB through a proxy.

Fifteen commands were also run once, several at a time, against three nodes with TLS and 63 partitions, through a proxy with 2 Mbit/s and a round trip of 1 s. All succeeded, in 6 to 13 s with the 1 MiB
message, except that `dead-letter list` took 76 s, since it asked the partitions in turn. It now reads ahead, as does a page of instances.
`./mvnw -pl cli -am test -Dtest=SlowLinkTest -DslowCommands=true` runs 39 commands at once over one such link, to one node without TLS. Each took 3 to 12 s. It leaves out the `node`, `backup`, `module promote`, `module abort` and `token revoke` commands. A proxy loses no packets and has no TCP slow start, so a real link is not tested.

## Open files

Idle sockets could take every descriptor, and the next file of the WAL then ended the node. The tables that evict idle connections run on other threads than the listener, so a burst can outrun them.
Each listener therefore also stops accepting at three eighths of the limit. With `ulimit -n 1024` and 3,000 silent sockets on each port, a node had at most 786 descriptors, and served a send and a command.

## Host names

The JDK refuses to match a certificate against a name with an underscore, because it is not valid for SNI. `NodeTrustManager` validates the chain with the JDK, and then compares such a name exactly.

A node that was killed and restarted under a new IP address of the same name was healthy again within 10 s, its start included, in one run on a loaded machine.

## Half-closed uploads

`ALLOW_HALF_CLOSURE` was not enough. With automatic reads off, a read request can reach Netty's epoll transport after the end of the input, and it then closes the channel.
