package dev.pawl.server.core;

import dev.pawl.control.ControlConfig;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.replication.ReplicationConfig;
import java.util.List;

/**
 * The configuration of a {@link Node}.
 *
 * @param operatorTokens the secrets of the cluster's administrator
 * @param memoryBudgetBytes for instances, divided equally among the partition loops
 */
public record NodeSettings(
    NodeSpec spec,
    List<String> operatorTokens,
    long memoryBudgetBytes,
    ReplicationConfig replication,
    ControlConfig control,
    TickConfig tick) {}
