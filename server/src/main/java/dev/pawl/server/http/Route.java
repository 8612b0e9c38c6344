package dev.pawl.server.http;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A method and a path template, with their handler.
 *
 * @param segments literals, and parameters in braces
 * @param queryParameters the names that the handler accepts
 */
record Route(String method, List<String> segments, Set<String> queryParameters, Handler handler) {
  /** Answers a request, on the connection's virtual thread. */
  interface Handler {
    void handle(Exchange exchange) throws IOException;
  }

  static Route of(String method, String template, Handler handler, String... queryParameters) {
    return new Route(method, List.of(template.split("/", -1)), Set.of(queryParameters), handler);
  }

  /** Returns the values of the path's parameters, or null if the path does not match. */
  @Nullable Map<String, String> matchPath(List<String> path) {
    if (path.size() != segments.size()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < path.size(); index++) {
      String segment = segments.get(index);
      if (segment.startsWith("{")) {
        parameters.put(segment.substring(1, segment.length() - 1), path.get(index));
      } else if (!segment.equals(path.get(index))) {
        return null;
      }
    }
    return parameters;
  }
}
