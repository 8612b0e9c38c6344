package dev.pawl.audit.history;

/** An interface through which outputs are read. Each has a subscription of its name. */
public enum Channel {
  JAVA,
  HTTP,
  KAFKA
}
