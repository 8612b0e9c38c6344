package dev.pawl.protocol;

import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.values.ChangeId;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares who may send a kind of {@link Request}, and how it is retried. Clients and nodes take
 * both from here, so the code that serves a request checks only the objects that it names.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Operation {
  /** What an attempt does, which decides what a repeated or unanswered one means. */
  enum Effect {
    /** Nothing, so a timeout is {@link ErrorCode#UNAVAILABLE}. */
    NONE,
    /** A repeat does no harm, however late it arrives. */
    IDEMPOTENT,
    /** It must apply at most once, so every attempt carries the same {@link ChangeId}. */
    CHANGE
  }

  /** The token needs one of these. Every token has {@link Role#SEND} or {@link Role#READ}. */
  Role[] roles();

  Effect effect();

  /** Whether the token must reach every tenant. */
  boolean isClusterWide() default false;

  /**
   * Whether a change to the catalog is answered only once every earlier one is in force. A change
   * that removes or restricts something waits in any case.
   */
  boolean awaitsEarlierChanges() default true;
}
