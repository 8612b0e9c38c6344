package dev.pawl.client.internal.message;

import dev.pawl.protocol.Failure;
import org.jspecify.annotations.Nullable;

/** The end of one send of a batch. {@code failure} is null for an acknowledged message. */
public record BatchResult(SendOutcome outcome, @Nullable Failure failure) {}
