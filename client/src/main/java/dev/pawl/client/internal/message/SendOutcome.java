package dev.pawl.client.internal.message;

/** How a send ended. {@code SendStatus} has, and documents, the same constants. */
public enum SendOutcome {
  APPLIED,
  DUPLICATE,
  REJECTED,
  UNKNOWN
}
