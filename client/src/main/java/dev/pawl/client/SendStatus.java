package dev.pawl.client;

import dev.pawl.client.internal.message.SendOutcome;

/** How a send ended. */
public enum SendStatus {
  /** The message is applied, and durable on a majority of replicas. */
  APPLIED,
  /** The message was already applied, once, by an earlier run, request or attempt. */
  DUPLICATE,
  /** No attempt of this send was applied, and none will be. */
  REJECTED,
  /** An attempt got no definite answer. The message is applied once or not at all. */
  UNKNOWN;

  static SendStatus of(SendOutcome outcome) {
    return switch (outcome) {
      case APPLIED -> APPLIED;
      case DUPLICATE -> DUPLICATE;
      case REJECTED -> REJECTED;
      case UNKNOWN -> UNKNOWN;
    };
  }

  public boolean isAcknowledged() {
    return this == APPLIED || this == DUPLICATE;
  }
}
