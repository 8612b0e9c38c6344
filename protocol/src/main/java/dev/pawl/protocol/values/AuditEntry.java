package dev.pawl.protocol.values;

import org.jspecify.annotations.Nullable;

/**
 * One change in the audit log.
 *
 * @param tenant whose log has it, or null for the cluster's
 * @param number counts the entries of that log from 1, so a gap shows that some were evicted
 */
public record AuditEntry(@Nullable String tenant, long number, long timeMillis, Change change) {
  /** The result of a change that was made. Any other is the code of its refusal. */
  public static final String APPLIED = "APPLIED";

  /** The token that asked for a change, with the name that it had then. */
  public record Actor(String tokenId, @Nullable String tokenName) {
    /** The token of the nodes' configuration. */
    public static final Actor OPERATOR = new Actor("operator", "operator-token");
  }

  /**
   * Who did what. It never has a key, a secret, or the bytes of a state or a configuration.
   *
   * @param action the command, such as {@code module deploy}
   * @param target the object, such as {@code acme/gps/speeding}, or empty
   * @param detail the arguments and the outcome that matter, or empty
   */
  public record Change(Actor actor, String action, String target, String detail, String result) {}
}
