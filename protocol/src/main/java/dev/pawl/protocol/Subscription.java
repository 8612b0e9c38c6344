package dev.pawl.protocol;

/** A durable cursor. Outputs are retained until every subscription that covers them commits. */
public record Subscription(int id, String name) {
  /** The subscription that a stream starts with. */
  public static final String DEFAULT_NAME = "default";
}
