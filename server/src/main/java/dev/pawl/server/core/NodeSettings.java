package dev.pawl.server.core;

import dev.pawl.control.ControlConfig;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.replication.ReplicationConfig;

/**
 * The configuration of a {@link Node}.
 *
 * @param operatorToken the secret of the cluster's administrator
 * @param memoryBudgetBytes for instances, divided equally among the partition loops
 */
public record NodeSettings(
    NodeSpec spec,
    String operatorToken,
    long memoryBudgetBytes,
    ReplicationConfig replication,
    ControlConfig control,
    TickConfig tick) {}
