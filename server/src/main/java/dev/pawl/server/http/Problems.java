package dev.pawl.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;

/** Presents failures as problem details (RFC 9457), with the {@link ErrorCode} as {@code code}. */
final class Problems {
  /** Generic clients and proxies repeat a request after 409, 429 and 5xx, but not after 424. */
  static final HttpResponseStatus UNREPEATABLE_STATUS = HttpResponseStatus.FAILED_DEPENDENCY;

  private static final int RETRY_AFTER_SECONDS = 1;

  private Problems() {}

  static PawlException createInvalidArgument(String message) {
    return new PawlException(ErrorCode.INVALID_ARGUMENT, message);
  }

  static ObjectNode describeFailure(Failure failure, boolean isRepeatable) {
    ErrorCode code = failure.code();

    HttpResponseStatus status =
        code == ErrorCode.OUTCOME_UNKNOWN && !isRepeatable ? UNREPEATABLE_STATUS : getStatus(code);
    return describeProblem(status, code.name(), failure.message());
  }

  static ObjectNode describeProblem(HttpResponseStatus status, String code, String detail) {
    return Responses.createObject()
        .put("title", status.reasonPhrase())
        .put("status", status.code())
        .put("code", code)
        .put("detail", detail);
  }

  static FullHttpResponse createResponse(ObjectNode problem) {
    HttpResponseStatus status = HttpResponseStatus.valueOf(problem.path("status").intValue());
    FullHttpResponse response =
        Responses.createText(status, "application/problem+json", problem + "\n");
    if (isTemporary(status)) {
      response.headers().setInt(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
    } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }

  static boolean isTemporary(HttpResponseStatus status) {
    return status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
        || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE);
  }

  static HttpResponseStatus getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, INVALID_MODULE -> HttpResponseStatus.BAD_REQUEST;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case ALREADY_EXISTS,
          CHANGE_EXPIRED,
          GENERATION_MISMATCH,
          OUT_OF_ORDER,
          SOURCE_FENCED,
          SOURCE_EXPIRED,
          NO_MODULE,
          CONFIRMATION_REQUIRED ->
          HttpResponseStatus.CONFLICT;
      case CURSOR_EXPIRED, HISTORY_EXPIRED, HISTORY_DAMAGED, SEQUENCE_EXPIRED ->
          HttpResponseStatus.GONE;
      case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case SOURCE_MISMATCH, CALLBACK_TRAPPED -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
      case QUOTA_EXCEEDED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case INTERNAL -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
      case NOT_LEADER, UNAVAILABLE, NOT_INITIALIZED, CLUSTER_MISMATCH, MOVED ->
          HttpResponseStatus.SERVICE_UNAVAILABLE;
      // Not 503, which says that the request had no effect.
      case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
    };
  }
}
