package dev.pawl.storage.disk;

import dev.pawl.protocol.time.Clock;
import java.util.random.RandomGenerator;

/** All that storage uses of the operating system, and that the simulator replaces. */
public record Platform(
    FileSystem files,
    Threads threads,
    Clock clock,
    RandomGenerator random,
    MarkerMemory markerMemory) {}
