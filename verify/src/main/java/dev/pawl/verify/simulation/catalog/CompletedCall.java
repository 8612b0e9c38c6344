package dev.pawl.verify.simulation.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A command, from its start until its client returned. A call that was refused for a reason outside
 * the model, such as a rate limit, is not recorded, so that any effect of it contradicts a later
 * answer.
 *
 * @param answer null if the outcome is unknown, so that it may take effect at any later time
 */
public record CompletedCall(
    Command command, long startNanos, long endNanos, @Nullable String answer) {}
