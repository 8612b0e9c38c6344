package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.swagger.v3.oas.models.Operation;
import io.swagger.v3.oas.models.parameters.Parameter;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.SwaggerParseResult;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class OpenApiTest {
  private record Signature(
      String method, String path, Set<String> queryParameters, boolean hasBody) {}

  @Test
  void theSpecificationIsValid() throws IOException {
    assertThat(parseSpecification().getMessages()).isEmpty();
  }

  @Test
  void theSpecificationListsExactlyTheRoutes() throws IOException {
    List<Signature> specified = new ArrayList<>();
    for (var path : parseSpecification().getOpenAPI().getPaths().entrySet()) {
      path.getValue()
          .readOperationsMap()
          .forEach(
              (method, operation) ->
                  specified.add(
                      new Signature(
                          method.name(),
                          path.getKey(),
                          getQueryParameters(operation),
                          operation.getRequestBody() != null)));
    }
    // No handler runs, so the API needs no node.
    assertThat(new Api(null, null, null, null, ResponseMemoryTest.createSmallPools()).getRoutes())
        .map(
            route ->
                new Signature(
                    route.method(),
                    String.join("/", route.segments()),
                    route.queryParameters(),
                    route.inputs().contains(Route.Input.BODY)))
        .containsExactlyInAnyOrderElementsOf(specified);
  }

  private static Set<String> getQueryParameters(Operation operation) {
    return operation.getParameters() == null
        ? Set.of()
        : operation.getParameters().stream()
            .filter(parameter -> parameter.getIn().equals("query"))
            .map(Parameter::getName)
            .collect(Collectors.toSet());
  }

  private static SwaggerParseResult parseSpecification() throws IOException {
    try (InputStream input = Api.class.getResourceAsStream("openapi.yaml")) {
      return new OpenAPIV3Parser().readContents(new String(input.readAllBytes(), UTF_8));
    }
  }
}
