# Gradual rollouts

## Problem

A deploy switched every key. On 100,000 vehicles, five seconds of a bad version left 38,763 dead letters. A second module as a canary filled the dead letters' allowance in 12 s, which stopped the production module too.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How does a key get its version? | The new version is the module's last, and a key outside the share follows the `UpgradePlan` of the list without it. Layouts, replay and rollback then needed no new rule | A branch in the version list. Every rule of [layouts](versions.md) would have needed a second case |
| Which keys? | A fixed hash of the key. The keys that an abort has left behind are then the first to get the fix | A new salt for each rollout, which spreads the risk, but converts other keys with each failed attempt |
| Other changes during a rollout | Refused | Applying a configuration to both versions, which is the branch again |
| Where are callbacks counted? | In the log, with one record per entry and module, and only during a rollout | In each leader's memory: the counts would vanish in the faults during which they matter. Always in the log: with 3,000 tenants that is about one more record per message |
| Who decides to stop? | The catalog's leader, which polls all partitions twice a second for up to 128 rollouts | Each partition alone: at 1% of 240 partitions it sees too few callbacks, and keys would return at different moments |
| What protects the allowance until then? | Each partition refuses the new version's keys once their dead letters equal what is still free | Holding the stream until the stop, which would stall all keys while the catalog is down |

The refusal outlives the rollout. A version whose `on_upgrade` succeeds and whose `on_message` traps keeps its converted keys after the stop, and they would fill the allowance in the end.

A stream without a rollout pays two tests of a flag per message, on objects that it reads anyway, and two stores per callback. A stream with one hashes each key again, and loses the shared admission of a source's consecutive messages.

## The rule

A fixed ratio of rates cannot stop a version at 100% beside one at 20%, and stops healthy ones when the counts are small. So the rule has an effect size, an odds ratio of 5, and a G-test at a log-likelihood ratio of 20.
A version that always traps at 1% meets it with its fifth callback. `RolloutHealthTest` runs 20,000 polls at each of four equal rates without a stop. Totals since the start would hide a failure after a healthy day, so the counts restart
after every 2,000 callbacks of the new version.

The test assumes independent traps. One busy key with bad payloads inside the share stops a healthy rollout. That error is the safe one, and the dead letters show the key.

## What the checks found

The first form of `pawl verify rollout` waited in vain for the stop. It had just aborted a converting version at 50%, so the first 1% of the keys were all left behind, and the trapping binary, which had the old layout, ran on none.
That follows from the rules, and the manual now says so. The run aborts its converting version earlier.

The simulator passed seeds 1 to 500, with 446,587 messages and 32,705 faults. Five faults were then planted, and run on seeds 1 to 40.

| Planted fault | Seeds that fail |
|---|---|
| Keys outside the share follow the new version's plan | 16 |
| The counts are never flushed | 10 |
| A promotion does not hold the stream | 1 |
| An absent instance counts as being on the newest version | 0. It changes no result, since the next step resets the empty instance to its key's version |
| A stop that fails is not tried again | 0. These seeds do not cover that case |

One of two runs on 500,000 instances had a stall of 319 ms outside the outages. The run does not record when. The six steps before any kill took 25 to 74 ms, and the one deploy after the kills 222 ms,
so the suspect is a restarted node that is ready but still compiling. The client's own collector, with 12 million messages in memory, is another.
