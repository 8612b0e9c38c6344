# Queries over states

## The problem

Finding 500 speeding vehicles among 100,000 meant downloading every state. The goal was an answer within 0.5 s, from an expression that any tenant may write and that can harm no other.

## Where it runs

| Option | Verdict |
|---|---|
| In the client or gateway, over a listing | Every state still crosses the network |
| On the event loop | One state can take far longer than a turn, and the library cannot be suspended |
| On a snapshot of the store | Needs a flush of every changed state, sees no conversion, and must hide erased keys by itself |
| **The loop copies, and other threads evaluate** | It reuses the listing's scan, its conversions and its tokens, which any later leader resumes. The price is that the states are not from one instant |

Only the chosen one was built. Each open call holds 1.5 MiB of the pool for rebuilds. Tenants take the threads in turns of 10 ms, and pay fuel by a count that does not depend on time.

## The language

CEL's Java library limits only iterations. That is not enough: `[key].map(x, x + x + x + x)`, repeated 20 times, has 20 iterations and builds terabytes. So `CostMeter` listens to the evaluation, and charges each value by its size before a function takes it.

- It throws an `Error`, because `||` absorbs exceptions.
- A failed subexpression reports no value, so each iteration pays for its whole body in advance.
- `matches` is refused, because the size of a regular expression is checked only after it is compiled. Map literals are refused, because their types can be exponential for the checker.
- The checker took `state['max-load'] < 4` for a comparison of ints, which then failed on a double. The parsed expression now runs, and the checker only finds unknown names.
- JSON integers as CEL ints would make `state.distance / 1000` truncate for some states and not for others. So they are doubles, with added overloads for a double and an int.

The planner runtime took 0.22 µs for `state.speed > 90`, and the older interpreter 0.8 to 1.1 µs, in one trial. A missing field costs 8 µs in both.

## The first query

`bench/measure-queries.sh`: 100,000 states of 130 bytes in 63 partitions, on three nodes of two cores. Other cores of the machine were saturated. Seconds, over HTTP, in three runs each; every result equalled the filter over a full listing.

| Build | First query | Second | Third |
|---|---|---|---|
| No warm-up; right after the import, and the node's first HTTP request | 2.35, 1.72, 2.09 | 0.58, 0.41, 0.45 | 0.31, 0.25, 0.34 |
| Warm-up with one expression and 20,000 states; alternating with the row above | 1.01, 1.10, 1.05 | 0.35, 0.37, 0.37 | 0.24, 0.39, 0.27 |
| Warm-up with 200 expressions, and 16 partitions read at once | 1.96, 1.81, 1.97 | 0.37, 0.33, 0.43 | 0.26, 0.32, 0.32 |
| **The warm-up ends when a query waits**; after one other HTTP request | 0.76, 0.87, 0.86 | 0.38, 0.50, 0.35 | 0.33, 0.52, 0.45 |
| The same, 5 s after the import; alternating with the row above | 0.72, 0.70, 0.67 | 0.31, 0.40, 0.41 | 0.31, 0.40, 0.27 |

Loading the library takes 0.6 to 0.7 s. A node warms up once it holds 2 MiB of instances, so that small clusters never pay. The longer warm-up first made things worse, because the query waited behind it.
A node's first HTTP request of any kind takes 0.15 to 0.2 s, which the last two rows leave out.

So later queries take about 0.3 s, and **a node's first one misses the goal**. In single trials it took 0.56 s after a full listing, which had flushed the new keys, and 0.38 s after `--where true --count`, which also runs the loop's part.
The rest is that flush, and the compilation of the loop's part, which no warm-up reaches.

The exponential expression above is refused in 0.04 to 0.34 s.
