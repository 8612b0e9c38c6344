package dev.pawl.engine.log;

/**
 * Where a forwarded message goes.
 *
 * @param hopCount 1 if a client's message or a timer caused it, and 1 more for each further stage
 */
public record Route(int streamId, int partition, int hopCount) {}
