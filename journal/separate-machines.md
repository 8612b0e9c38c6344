# Six separate machines

Every earlier test shared one kernel, so a killed process kept its page cache and no test could show that an fsync was missing. These runs use
separate VMs, and power losses that discard unsynced writes.

**Every completed run verified: no message was lost or applied twice. Six 4-core machines carry 400,000 messages/s with one of them off, but miss the
50 ms limit on acknowledgement p99 by a wide margin.** Each figure is from a single run of at most 150 s.

## Hardware and commands

- Six servers with 4 cores (AMD EPYC) and 16 GiB, in three zones, and one client with 8 cores and 32 GiB. Linux, JDK 25.
- The data volume is 8 GiB of ext4 on a loop device, so the default `log-mib` is only 1 GiB. A 64 GiB volume would get 8 GiB.
- The round trip is about 3 ms. Traffic passes through a user-space tunnel, which took about one of each server's four cores at 400,000 messages/s.
  Processors can differ by a factor of 2 between VMs, and steal time reached 12%. Real hardware should do better; that is not measured.

The steps in [operations](../docs/operations.md#a-cluster-on-separate-machines) worked as written, with TLS and the default settings. Forming the
cluster took 4 s. `/var/lib/pawl` was a link to the data volume. The systemd unit was not tried.

```sh
pawl cluster init --output fleet --node HOST1:7400@a --node HOST2:7400@b --node HOST3:7400@c \
  --node HOST4:7400@a --node HOST5:7400@b --node HOST6:7400@c
pawl node run --config /etc/pawl/node.properties       # on each server, and after each power loss
pawl cluster init --data-dir fleet
```

## Faults at a moderate load

Commit 68228aa, `pawl bench --data-dir fleet --keys 200000 --rate 50000 --duration 150s --seed 1`:

| Second | Fault | Worst acknowledgement p99 of a 10 s window |
|---|---|---|
| 0 | None | 28 ms |
| 17 | Power loss of the catalog's leader, restarted 8 s later | 197 ms |
| 42 | Power loss of four nodes, restarted 9 s later | 23.6 s |
| 79 | Power loss of all six, restarted 4 s later | 17.3 s |
| 111 | One zone partitioned from the other two for 12 s; the client reaches all | 790 ms |
| 133 | One disk limited to 20 operations/s and 2 MiB/s for 15 s | 33 ms |

All 7,500,001 timed messages were acknowledged, and all 200,000 states and 77,445 outputs matched the model. No restart needed an operator.
The longest stall was 26.1 s, of which the majority was off for 9 s. A node needed about 4 s from its start to listening. After the two large outages,
it took about 30 s until new messages had normal latency again.

## Two million keys, with one machine off

`pawl bench --data-dir fleet --duration 60s --rate RATE`, on an empty cluster. At second 30 one server is disconnected and loses power, so its peers
get no reset. It returns after the timed part. Every message was acknowledged at the offered rate, and every run verified all 2,000,000 states.

| | A | B | C | D |
|---|---|---|---|---|
| Commit | 68228aa | 68228aa | 68228aa | 519aeb4 |
| Messages/s | 400,000 | 400,000 | 100,000 | 400,000 |
| `log-mib` | default | 3,584 | default | default |
| Acknowledgement p50, ms | 38 | 22 | 16 | 28 |
| Acknowledgement p99, ms | 421 | 242 | 201 | 177 |
| p99 of the three windows before the fault, ms | 315, 403, 356 | 121, 129, 208 | 208, 188, 174 | 349, 120, 122 |
| p99 of the three windows after it, ms | 900, 479, 336 | 893, 221, 115 | 500, 172, 139 | 707, 118, 114 |
| Output p99, ms | 515 | 292 | 210 | 221 |
| Longest stall, ms (target: 2,000) | 1,743 | **2,095** | 1,136 | 1,593 |
| Server CPU per message, µs | 30.5 | 22.9 | 76.0 | 27.9 |
| Client CPU per message, µs | 5.0 | 5.2 | 16.4 | 5.4 |
| Disk bytes per message, all replicas | 3,195 | 1,227 | 4,618 | 2,887 |
| Median VM CPU measured by the host, before and after the fault | 71%, 96% | 76%, not read | 88%, not read | 80%, 94% |
| `meets_limits` | no | no | no | no |

The host's figure averages about 30 s and includes the tunnel. Run B also set `history-mib=3584`, and one node was profiled during its first half.
A 30 s run at 400,000 messages/s with no fault, on the cluster that the fault run had used, verified too, with p99 360 ms, 32.9 µs per message and
96% host CPU.

## Two million keys, with every machine off

Commit 519aeb4, `pawl bench --data-dir fleet --rate 200000 --duration 70s --seed 6`. All six servers lost power at second 12 and were started 2 s later.
At second 55 one lost power again, and was started with an empty data directory.

All 14,000,001 timed messages were acknowledged, and all 2,000,000 states and 150,254 outputs matched. The windows' p99 were 0.16, 28.0, 20.8, 11.5, 4.1,
0.57 and 0.34 s. The longest stall was **33.3 s**, against a target of 30 s for a full restart; it includes the wait behind the backlog, since the load
did not pause. The nodes were listening 3 s after their start. When checked 67 s after the wipe, the cluster was healthy, with all 120 replicas on that node.
An earlier attempt on 68228aa was stopped before its first fault, to test the newer commit.

## Misses, and what is known about their causes

- **No rate that was tried meets the latency limit with 2,000,000 keys.** A quarter of the rate only halved p99, while 200,000 keys at 50,000 messages/s
  had windows of 24 to 33 ms. That suggests work that grows with the number of instances, such as flushes, compaction and collections. It was not isolated.
- **A small log is expensive.** With 1 GiB, compaction took 0.65 to 0.75 of a core on each node. With 3.5 GiB, disk bytes fell by 62% and CPU by 25%. A 60 s run
  fills so large a log only about once, so a longer run would gain less.
- **Threads wait for a core.** In run B, each partition loop ran for 8.3 s of 25 s, and was runnable but waiting for 7.1 s. The I/O thread ran for 6.7 s and
  waited for 8.7 s. A message crosses several such threads.
- **Collections** on 68228aa paused for up to 153 ms. In run A, one of 65 ms had eight times more system time than user time.
  Run D has a fixed heap size and direct I/O for the state store, and less than half of run A's p99.
- **CPU per message is far above the 8 µs target for one large machine**, and much of the cost is fixed: the servers used 7.6 cores at 100,000 messages/s
  and 12.2 at 400,000. With 240 partitions, batches are small at these rates.
- Verifying 2,000,000 instances takes 39 to 64 s.
- Not tested: runs of 10 minutes, rebuilding a lost node's replicas elsewhere under load, more than six nodes, packet loss, a 1,500-byte MTU and clock skew.
