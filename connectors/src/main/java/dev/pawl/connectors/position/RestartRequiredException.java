package dev.pawl.connectors.position;

/** Says that what is buffered for a Kafka partition is void, because Kafka or Pawl lost data. */
public final class RestartRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RestartRequiredException(String reason) {
    super(reason);
  }
}
