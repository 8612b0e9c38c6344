package dev.pawl.protocol.values;

/** Fixed limits that clients and nodes both enforce. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;
  public static final int MAX_OUTPUT_BYTES = 1 << 20;
  public static final int MAX_OUTPUTS_PER_CALLBACK = 256;
  public static final int MAX_OUTPUT_BYTES_PER_CALLBACK = 2 << 20;
  public static final int MAX_HOP_COUNT = 16;
  public static final int MAX_STATE_BYTES = 1 << 16;
  public static final int MAX_TIMERS_PER_INSTANCE = 64;
  public static final int MAX_SEQUENCE_RANGES_PER_KEY = 64;
  public static final int MAX_SEQUENCE_EPOCHS_PER_KEY = 256;
  public static final int MAX_GAPS_PER_SOURCE = 64;
  public static final int MAX_MODULE_BYTES = 6 << 20;
  public static final int MAX_CONFIG_BYTES = 1 << 20;
  public static final int MAX_MODULES_PER_STREAM = 16;
  public static final int MAX_CLIENT_FRAME_BYTES = 8 << 20;

  /** Of all lists in one request together. */
  public static final int MAX_REQUEST_ELEMENTS = 1 << 14;

  /** The same for a cluster-wide administrator, whose requests may list every stream. */
  public static final int MAX_OPERATOR_REQUEST_ELEMENTS = 1 << 20;

  private Limits() {}
}
