# Inputs on two disks

## Problem

[Disk bytes limit the rate](disk-bandwidth.md), and 300 of a `zipf` message's 554 were its payload, stored three times. Only replay reads it. The rule for storing
less: **an acknowledged input survives the loss of any one disk**, also if it is acknowledged as a duplicate after a failover.

## The model changed the design

The plan was to send both followers each entry at once, one of them without inputs, and to acknowledge once two disks have the inputs. A new leader would copy those of its tail.
`InputCopiesModel` searches all states of 3 voters, 3 terms, 3 entries and one lost disk.

| Design | Result |
|---|---|
| Omit inputs before the commit, as planned | Fails in 8 steps, with no lost disk |
| Half on each follower, and their XOR on the leader | Fails in 8 steps, with no lost disk |
| **Omit inputs only after the commit** | Holds in all 238,597 states |
| The same, if a snapshot drops the replica's history | Fails in 10 steps |

In the first two, the only disk that syncs an entry before a power loss lacks its inputs. That log wins the election, and the resend is acknowledged. The plan accepted this as a gap.

Waiting for the commit costs an acknowledgement nothing, since it needed the two full copies anyway, and followers apply only committed entries. Every uncommitted entry is then whole
in every log. So the fallback and the new leader's copying are ordinary replication, and inputs never arrive after their entry. That is why they have **no file of their own**:
it would add a second fsync per commit, and a recovery that joins two files. The prototype's 25 bytes from a separate file are forgone.

The same mechanism delays the third replica under light load: its committed entries wait for 64 KiB or 100 ms.

## Results

`pawl bench --workload zipf --all-partitions --rate 1000000 --warm-up 10s --duration 10s` on an otherwise idle 32-core VM, in three alternating rounds, all verified.
The first two rows are `ab2b781` with the later steps disabled, and the others `e583aca`.

| Design | Disk bytes per message | Server µs | Acknowledgement p99, ms |
|---|---|---|---|
| Three copies | 548, 554, 554 | 9.53, 9.66, 9.39 | 106 (17% steal time), 19.7, 20.0 |
| Two copies | 452, 450, 452 | 9.55, 9.33, 9.20 | 17.3, 16.3, 17.6 |
| **Two copies, and batches** | 452, 453, 452 | 9.32, 9.15, 8.95 | 16.4, 14.4, 14.2 |
| Parity | 401, 401, 403 | 9.37, 9.12, 8.96 | 20.5, 16.6, 15.0 |

Parity (`e583aca` with `PAWL_INPUT_PARITY=1`, reverted by `665937f`) is the write path only, with no fallback or replay, so this is its best case. It saves another 11%, but
breaks the rule, and each commit waits for the slowest of three disks. Batches are meant for many small machines, where they have not been measured.

## What went wrong

- **The first comparison overloaded its VM's disk.** At 3,000,000 messages/s, with a sync p99 of 90 to 229 ms, three copies acknowledged 0.69, 0.90 and 1.50 million/s at 1,018, 911 and 796 bytes, and
  two copies 0.94, 1.05 and 1.17 million/s at 949, 872 and 797: no gain. We suspect the fixed fallback of 20 ms, since such disks differ by more than that. The timeout now grows with the deferred
  follower's syncs. That change is unmeasured, and the cause of the slow syncs was not found.
- A batch of 64 KiB outlasted the tiny logs of the tests, and a handover test failed, apparently because the follower got snapshots. A batch is now also at most one chunk.

## Planted bugs

| Bug | Failing seeds of 80, `pawl verify simulate` | Of 200, with `InputChecker`, which reads the final disks |
|---|---|---|
| None | 0 | 0, also of 1,500 |
| One follower never gets inputs | 76 | 31 |
| A new leader omits the inputs of its tail | 12 | 0 |
| A snapshot drops history | 0 | 13 |
| A follower answers a fetch with an entry that lacks inputs | 1 | 0 |

## Left

- Lost copies are repaired only from the leader's log, and a move does not carry history. Two such losses can leave a gap in a replay.
- A replay fetches whole entries. The follower could select the instance's inputs.
- The simulator accepts any `skipped_count`, because its history expires. `InputsTest` covers the fetch.
- The deferred follower usually cannot win an election, so a failover should take 50 ms longer where it campaigns first. That is unmeasured.
- Replication's cost per entry has not been profiled.
