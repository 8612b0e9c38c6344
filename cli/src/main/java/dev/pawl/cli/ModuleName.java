package dev.pawl.cli;

import java.util.List;

/** A {@code TENANT/STREAM/MODULE} argument. */
record ModuleName(String tenant, String stream, String module) {
  static final String LABEL = "TENANT/STREAM/MODULE";

  static ModuleName parse(String text) {
    List<String> parts = StreamName.splitPath(text, LABEL, 3);
    return new ModuleName(parts.get(0), parts.get(1), parts.get(2));
  }

  @Override
  public String toString() {
    return tenant + "/" + stream + "/" + module;
  }
}
