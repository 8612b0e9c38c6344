package dev.pawl.connectors;

/** Says that what is buffered for a Kafka partition is void, because Kafka or Pawl lost data. */
final class RestartRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RestartRequiredException(String reason) {
    super(reason);
  }
}
