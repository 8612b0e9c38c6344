package dev.pawl.peer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;

/**
 * The settings of one Kafka Streams run. A name starts with its section: {@code broker}, {@code
 * streams} or {@code generator} for Kafka's own properties, and {@code run} for the harness's.
 */
final class Settings {
  private static final Set<String> KAFKA_SECTIONS = Set.of("broker", "streams", "generator");

  private final Properties properties = new Properties();

  private Settings() {}

  static Settings load(SystemKind system, Map<String, String> overrides) throws IOException {
    var settings = new Settings();
    for (String name : system.getSettingNames()) {
      settings.addResource(name + ".properties");
    }
    overrides.forEach(settings::override);
    return settings;
  }

  /** Returns the properties of {@code section}, without its prefix. */
  Properties getSection(String section) {
    String prefix = section + ".";
    var selected = new Properties();
    for (String name : properties.stringPropertyNames()) {
      if (name.startsWith(prefix)) {
        selected.setProperty(name.substring(prefix.length()), getText(name));
      }
    }
    return selected;
  }

  String getText(String name) {
    return requireNonNull(properties.getProperty(name), name);
  }

  List<String> getWords(String name) {
    return List.of(getText(name).split(" +"));
  }

  /** Returns a setting that must be from 1 to {@code maxCount}. */
  int getCount(String name, int maxCount) {
    String text = getText(name);
    if (!text.matches("[1-9][0-9]{0,9}") || Long.parseLong(text) > maxCount) {
      throw new IllegalArgumentException(
          "setting %s is '%s', but must be from 1 to %d".formatted(name, text, maxCount));
    }
    return Integer.parseInt(text);
  }

  private void addResource(String name) throws IOException {
    try (InputStream input = requireNonNull(Settings.class.getResourceAsStream(name), name)) {
      properties.load(input);
    }
  }

  private void override(String name, String value) {
    if (!properties.containsKey(name) && !KAFKA_SECTIONS.contains(name.split("\\.", 2)[0])) {
      throw new IllegalArgumentException("unknown setting '" + name + "'");
    }
    properties.setProperty(name, value);
  }
}
