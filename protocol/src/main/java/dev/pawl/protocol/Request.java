package dev.pawl.protocol;

/**
 * The body of a CALL frame.
 *
 * @param <R> the result that a REPLY frame carries
 */
public sealed interface Request<R extends Record>
    permits NodeRequest, CatalogRequest, PartitionRequest {
  /** The result of a request that only succeeds or fails. */
  record Done() {}
}
