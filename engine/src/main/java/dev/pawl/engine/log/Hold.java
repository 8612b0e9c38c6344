package dev.pawl.engine.log;

/**
 * A period of recorded time in which a stream's timers do not fire in a partition. Its end is the
 * planned one, which a later hold may extend.
 */
public record Hold(long startMillis, long endMillis) {}
