package dev.pawl.protocol.values;

/** A limit on what a tenant stores, which its partitions share. */
public enum StoredQuota {
  INSTANCES("instance-count"),
  STATE_BYTES("state-bytes"),
  TIMERS("timer-count"),
  BACKLOG_BYTES("backlog-bytes"),
  /** Dead letters have an allowance of their own, the size of the backlog quota. */
  DEAD_LETTER_BYTES("backlog-bytes");

  private final String optionName;

  StoredQuota(String optionName) {
    this.optionName = optionName;
  }

  public String getOptionName() {
    return optionName;
  }
}
