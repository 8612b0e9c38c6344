package dev.pawl.server.config;

import dev.pawl.input.PropertiesFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** The keys and values of a properties file. Each error names the file and the key. */
final class Settings {
  private final Path file;
  private final Map<String, String> values;
  private final Set<String> knownKeys = new TreeSet<>();

  Settings(Path file, Map<String, String> values) {
    this.file = file;
    this.values = new TreeMap<>(values);
  }

  static Settings read(Path file) throws IOException {
    return new Settings(file, PropertiesFiles.read(file));
  }

  /** Writes the file, which only its owner can read. */
  void write(String comment) throws IOException {
    Secrets.writeFile(file, formatProperties(comment));
  }

  /** Rewrites the existing file, and keeps its owner, group and permissions. */
  void updateFile(String comment) throws IOException {
    Secrets.updateFile(file, formatProperties(comment));
  }

  private String formatProperties(String comment) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    StringWriter text = new StringWriter();
    properties.store(text, comment);
    // A colon needs no escape in a value, and addresses are easier to edit without one.
    return text.toString().replace("\\:", ":");
  }

  Map<String, String> getValues() {
    return new TreeMap<>(values);
  }

  Settings with(String key, String value) {
    Map<String, String> changed = getValues();
    changed.put(key, value);
    return new Settings(file, changed);
  }

  <T> Optional<T> find(String key, Function<String, T> parser) {
    knownKeys.add(key);
    try {
      return Optional.ofNullable(values.get(key)).filter(value -> !value.isEmpty()).map(parser);
    } catch (IllegalArgumentException e) {
      throw createError(key + " is invalid: " + e.getMessage());
    }
  }

  <T> T require(String key, Function<String, T> parser) {
    return find(key, parser).orElseThrow(() -> createError(key + " is missing"));
  }

  /** Returns a path, which if relative starts at the directory of this file. */
  Path resolvePath(String path) {
    return file.toAbsolutePath().resolveSibling(path).normalize();
  }

  /** Throws if the file has a key that was never looked up. */
  void refuseUnknownKeys() {
    for (String key : values.keySet()) {
      if (!knownKeys.contains(key)) {
        throw createError(
            "unknown key '" + key + "'; the keys are " + String.join(", ", knownKeys));
      }
    }
  }

  IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException(file + ": " + problem);
  }

  static boolean parseBoolean(String text) {
    if (!text.matches("true|false")) {
      throw new IllegalArgumentException("'" + text + "' is neither true nor false");
    }
    return Boolean.parseBoolean(text);
  }

  static Function<String, Integer> createIntegerParser(int minimum, int maximum) {
    return text -> {
      if (!text.matches("[0-9]{1,18}")
          || Long.parseLong(text) < minimum
          || Long.parseLong(text) > maximum) {
        throw new IllegalArgumentException(
            "'%s' is not an integer in %d..%d".formatted(text, minimum, maximum));
      }
      return Integer.parseInt(text);
    };
  }
}
