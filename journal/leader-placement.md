# Placing leaders beside a lost or late node

## Problem

On six 4-core machines in three zones, `fleet` at 400,000 messages/s had a p99 of 204 to 261 ms with one machine down. The zone's other node then holds all 240
replicas, and kept its leaderships, since only led bytes counted. In a prototype it produced 87% of the slowest messages, and moving its leaderships gave 46 ms.

## Design

- A replica costs 0.6 of a leadership, the prototype's weight. That adds a constant to every node's load, so the improvement that is worth handovers fell from 15% to 5%.
- The balancer also runs while a node is down, among the nodes that are up. A partition that is copying a replica keeps its leader.
- The prototype assumed that the receiver of the repairs is the lost node's zone mate. `RepairForecast` instead runs the replica planner as if every silent node
  were dead, which holds for any topology. A receiver's load counts up to three times, in proportion to what it will receive, so it sheds its leaderships
  during the 25 s before the repair starts. The price is a second planning on the catalog's loop for each loss.
- A cluster without traffic keeps its preferences through an outage, since nothing would be gained for the handovers.
- Nodes report how many sampled batches spent over 35 ms on them. Every 15 s, `LateNodes` raises by a fifth, up to double, the cost of a node whose share is above both
  1.5% and three times the median, unless the median is above 5%. It falls by 2% an interval, so leadership returns over about nine minutes and does not flap.

A batch that waits in its own tenant's queue counts as late too, so a throttled tenant can raise a node's cost, up to that bound.

## Results

Planner and controller tests show the intended layouts: with six nodes and one silent, the receiver leads nothing. On [separate machines](separate-machines-2.md#ten-minutes-with-one-machine-off), with
[pinned threads](thread-pinning.md), most windows with one machine off had a p99 of 40 to 50 ms. Shedding from late nodes has not been measured by itself.
