package dev.pawl.cli.options;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.StreamDefinition;
import java.util.List;
import picocli.CommandLine.TypeConversionException;

/** A {@code TENANT/STREAM} argument. */
public record StreamName(String tenant, String stream) {
  public static final String LABEL = "TENANT/STREAM";

  public static StreamName parse(String text) {
    List<String> parts = splitPath(text, LABEL, 2);
    return new StreamName(parts.get(0), parts.get(1));
  }

  public static StreamName of(StreamDefinition definition) {
    return new StreamName(definition.tenant(), definition.name());
  }

  static List<String> splitPath(String text, String label, int partCount) {
    List<String> parts = List.of(text.split("/", -1));
    if (parts.size() != partCount || parts.contains("")) {
      throw new TypeConversionException("expected " + label + ", but got '" + text + "'");
    }
    return parts;
  }

  public StreamDefinition find(PawlClient client) {
    return client.findStream(tenant, stream);
  }

  @Override
  public String toString() {
    return tenant + "/" + stream;
  }
}
