# The `tenants` workload, and the comparison with workerd

## The problem

`script` takes 25,000 fuel per callback and `json` 20,700. Independently written rules had averaged 650,000 in JavaScript and 105,000 in Rust and Go, so the headline said nothing about
what tenants pay. The work on a native tier and a third script engine needed a target that was not chosen with that work in mind. The rules here were written without reading the engine's
patches or any profile. After the first measurement, only their alert thresholds and the incident rates were changed, to get one output for five messages.

## Starting figures

Fuel per callback on the second script engine, from `bench/measure-rules.sh --level SECOND_SCRIPT_ENGINE`:

| Rules | Profiled | Never profiled | Range of single rules |
|---|---|---|---|
| JavaScript | 692,000 | 1,136,000 | 317,000 to 1,361,000 |
| Rust | 123,000 | 97,000 | 64,000 to 143,000 |
| Go, with warm-up messages | 886,000 | | |

The scripts average 840,000, which is 29% more than the rules from which the targets were derived, and a message has 1.3 callbacks. They were not made lighter to suit the targets.

Release 0.2.0 (c4abcc23) with three nodes on an idle 32-core AMD EPYC VM: `pawl bench --workload tenants --launcher ... --keys 100000 --rate 7000 --warm-up 15s --duration 20s`. It has 3,000 tenants
and 129,626 instances, and all runs were verified.

| Run | Acknowledged/s | Server µs per message | p50 and p99, ms | Longest stall | Disk bytes per message |
|---|---|---|---|---|---|
| 1 | 6,991 | 2,896 | 19, 235 | 2.9 s | 15,923 |
| 2 | 6,828 | 3,107 | 21, 1,121 | 7.3 s | 15,523 |
| 3 | 6,022 | 3,071 | 20, 447 | 16.6 s | 16,210 |

No run met the limits, although the nodes used only about 20 cores, so 0.2.0's maximum is below 7,000/s. It was not searched for, and the stalls were not examined. The deploy took 22 s, and the preload 31 to 35 s.

The scripts alone, side by side on 6 reserved CPUs of a shared machine: `bin/compare-workerd --launcher ... --keys 4000 --pawl-rate 900 --warm-up 20s --duration 15s`. All runs were verified.

| Round | 0.2.0, µs per message | workerd, µs per message | workerd, messages/s | `efficiency_ratio` |
|---|---|---|---|---|
| 1 | 3,941 | 646 | 4,565 | 0.164 |
| 2 | 3,999 | 650 | 4,415 | 0.163 |
| 3 | 3,810 | 640 | 4,601 | 0.168 |

So 0.2.0 takes 6 times workerd's CPU, and a third of workerd's is about 215 µs. Pawl missed its limits in these runs too.

**There is no side-by-side figure from 32 cores.** Three attempts with 20,000 keys were each cut off by a timeout of 170 s, which I had estimated too tightly, and their output was lost in a pipe.
Creating and reopening tens of thousands of SQLite databases takes about a minute. The workerd runs now print their progress. Alone on that VM, workerd took 650 to 790 µs, as below.

## Being fair to workerd

Each variant had 8 processes, 8,000 keys and 400 tenants, and 12 s each of warm-up and timing, in three verified runs on the 32-core VM. The four variants of a group ran at the same time, so compare within a column of one group.

| Group | Variant | µs per message | Disk bytes per message |
|---|---|---|---|
| 1 | RPC with arrays, `kv.put` of the JSON | 856, 669, 676 | 17,400 to 18,800 |
| 1 | `kv.put` of the object | 821, 648, 680 | 14,100 to 15,100 |
| 1 | **A table of one row** | 789, 674, 647 | 10,300 to 11,700 |
| 1 | `fetch` instead of RPC | 1,022, 780, 778 | 17,200 to 19,000 |
| 2 | **RPC with strings** | 731, 642, 707 | 17,100 to 17,600 |
| 2 | `--always-sparkplug` | 738, 680, 723 | |
| 2 | `--single-threaded-gc` | 738, 667, 724 | |
| 2 | `--min-semi-space-size=4` | 761, 674, 737 | |

The two in bold are used. The differences are a few percent, except for `fetch`. Group 2 has no plain variant, so it shows only that no V8 flag beats strings.
workerd also keeps each state in memory as an object, as its documentation advises, gets an object's messages of one batch in one call, and stores no output.
All 32 processes together reached only 8,000 to 11,000 messages/s, with a fifth of the CPU, because each call waits for its own fsync. So the throughput ratio says little. At that rate the small
tenants' isolates see few messages, and a much longer run might let V8 optimize more of them. That was not measured.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| A tenant sends a third: with which rule? | It has 24 streams. Streams get languages and rules greedily, by the largest deficit, whatever the seed | One stream, where one script would have been half of the scripts' traffic, and a drawn rule would have made seeds incomparable |
| Full states from the start | Each rule invents a past from its first report | Replaying up to 140 messages per key in the preload; or copying a few aged states, which would compress across instances |
| The Rust and Go oracles | Built from the shipped sources before the run, in 12 to 14 s | Java models of 19 rules, which would be a second implementation to keep equal; or binaries for one platform |
| When to run the oracle | After listing, in the order of the keys. The checker keeps a 64-bit digest of each state | During listing, where every process would have loaded every module. That compared the bytes, so all workloads now compare digests |
| Distinct binaries | Rust: a generated last function, from which the thresholds also come. Go: one constant | Compiling 15,000 variants. **Most functions of two variants are therefore equal**, so sharing compiled functions between modules would gain more here than with real tenants |
| Go's share | Only among the 300 largest streams | 3% of 50,000 modules, which at 4 MB each is 6 GB |

The rules set no timers, write no logs, and use neither the clock nor random values, because the oracle cannot know those. Other workloads cover timers.

## Is the oracle practical?

On 6 CPUs, it replayed 4.86 million messages in 46.5 s, or 57 µs of one CPU each. So 200,000 messages/s for 10 minutes should take about 3.6 minutes on 32 cores. The first messages of
5 million instances with 50,000 modules took 141 s on 6 CPUs. Neither size has run on a cluster. A report takes 1.5 µs to generate, and averages 570 bytes.

V8, QuickJS, glibc and Rust's `libm` may differ in the last bit of a sine or a logarithm. So every rule rounds such a result before it stores, compares or emits it. To check that, the six scripts
that use them ran 200,000 messages each in Node, with every inexact result of `Math` moved randomly by one or two units in the last place. No state or output differed.

## Tests

`RulesTest` compares the sandbox with the oracle for each rule, and checks the weights and the state sizes. It also gives the oracle a lost, a repeated and a swapped message, and each must still show
in the state 395 messages later, when the windows have forgotten it. `TenantsWorkloadTest` checks the traffic's shape; it found reports of 298 bytes. `WorkerdBenchmarkTest` deploys changed modules, and the verification must fail.

## The default fuel quota

Once scripts ran natively, the closed-loop preload exceeded the largest tenant's `fuel-per-second` of 4 billion per loop, and failed with `QUOTA_EXCEEDED` (three loops, 150,000 keys). The preload now has its own producers, which retry such refusals.
The benchmark does not raise the quota, because Pawl is measured with its defaults. At 200,000 messages/s that tenant needs about 55 billion fuel a second, or 73 billion with scripts alone, so it fits only on at least 14 or 19 evenly loaded loops.
