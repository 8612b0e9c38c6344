package dev.pawl.cli.options;

import java.util.List;

/** A {@code TENANT/STREAM/MODULE} argument. */
public record ModuleName(String tenant, String stream, String module) {
  public static final String LABEL = "TENANT/STREAM/MODULE";

  public static ModuleName parse(String text) {
    List<String> parts = StreamName.splitPath(text, LABEL, 3);
    return new ModuleName(parts.get(0), parts.get(1), parts.get(2));
  }

  @Override
  public String toString() {
    return tenant + "/" + stream + "/" + module;
  }
}
