package dev.pawl.protocol;

import java.util.List;

/**
 * A stream as the catalog defines it. Ids of every kind start at 1 and are never reused.
 *
 * @param isHeld whether a change to its modules is prepared but not decided; partitions then hold
 *     its messages, reads and timers
 * @param subscriptions those of this stream alone
 */
public record StreamDefinition(
    int id,
    int tenantId,
    String tenant,
    String name,
    boolean isHeld,
    List<ModuleDefinition> modules,
    List<Subscription> subscriptions) {}
