package dev.pawl.server.http;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A method and a path template, with their handler.
 *
 * @param segments literals, and parameters in braces
 * @param queryParameters the names that the handler accepts
 * @param inputs the other optional parts of a request that the handler reads
 * @param isRepeatable whether a second copy of a request that has taken effect does no harm
 */
record Route(
    String method,
    List<String> segments,
    Set<String> queryParameters,
    Set<Input> inputs,
    Predicate<Exchange> isRepeatable,
    Handler handler) {
  enum Input {
    BODY,
    IDEMPOTENCY_KEY
  }

  /** Answers a request, on the connection's virtual thread. */
  interface Handler {
    void handle(Exchange exchange) throws IOException;
  }

  static final String TENANT = "/v1/tenants/{tenant}";
  static final String STREAM = TENANT + "/streams/{stream}";
  static final String MODULE = STREAM + "/modules/{module}";

  private static final List<String> READ_PRECONDITIONS = List.of("If-Match", "If-Unmodified-Since");
  private static final List<String> WRITE_PRECONDITIONS =
      List.of("If-Match", "If-Unmodified-Since", "If-None-Match");

  /** Only a read is repeatable, unless the route says otherwise. */
  static Route of(String method, String template, Handler handler, String... queryParameters) {
    return new Route(
        method,
        List.of(template.split("/", -1)),
        Set.of(queryParameters),
        Set.of(),
        _ -> method.equals("GET"),
        handler);
  }

  static Predicate<Exchange> hasParameter(String name) {
    return exchange -> exchange.findQueryParameter(name) != null;
  }

  Route withInputs(Input... inputs) {
    return new Route(method, segments, queryParameters, Set.of(inputs), isRepeatable, handler);
  }

  Route allowRepeat() {
    return allowRepeatIf(_ -> true);
  }

  Route allowRepeatIf(Predicate<Exchange> condition) {
    return new Route(method, segments, queryParameters, inputs, condition, handler);
  }

  /** Throws if a request has a query parameter, header or body that the handler would ignore. */
  void requireKnownInputs(Exchange exchange) throws IOException {
    for (String name : exchange.getQueryParameterNames()) {
      if (!queryParameters.contains(name)) {
        throw Problems.createInvalidArgument(
            "this operation has no query parameter '%s'; %s"
                .formatted(name, describeQueryParameters()));
      }
    }
    if (!isRead()
        && !inputs.contains(Input.IDEMPOTENCY_KEY)
        && exchange.hasHeader(SendEndpoint.IDEMPOTENCY_KEY_HEADER)) {
      throw Problems.createInvalidArgument(
          "this operation does not support the header %s; %s"
              .formatted(SendEndpoint.IDEMPOTENCY_KEY_HEADER, describeQueryParameters()));
    }
    if (!inputs.contains(Input.BODY) && exchange.hasBody()) {
      throw Problems.createInvalidArgument(
          "this operation takes no request body; " + describeQueryParameters());
    }
    if (inputs.contains(Input.BODY)) {
      exchange.requirePlainBody();
    }
  }

  /**
   * Returns the name of a conditional header of the request, or null. No response has a validator,
   * so none can be met. A read may ignore those that only save a transfer.
   */
  @Nullable String findPrecondition(Exchange exchange) {
    for (String header : isRead() ? READ_PRECONDITIONS : WRITE_PRECONDITIONS) {
      if (exchange.hasHeader(header)) {
        return header;
      }
    }
    return null;
  }

  /** Returns the values of the path's parameters, or null if the path does not match. */
  @Nullable Map<String, String> matchPath(List<String> path) {
    if (path.size() != segments.size()) {
      return null;
    }
    // The routes differ most in their last segments.
    for (int index = path.size() - 1; index >= 0; index--) {
      if (!segments.get(index).startsWith("{") && !segments.get(index).equals(path.get(index))) {
        return null;
      }
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < path.size(); index++) {
      String segment = segments.get(index);
      if (segment.startsWith("{")) {
        parameters.put(segment.substring(1, segment.length() - 1), path.get(index));
      }
    }
    return parameters;
  }

  boolean isRead() {
    return method.equals("GET");
  }

  private String describeQueryParameters() {
    return queryParameters.isEmpty()
        ? "it takes no query parameters"
        : "its query parameters are " + String.join(", ", new TreeSet<>(queryParameters));
  }
}
