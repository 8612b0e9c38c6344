package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads Java properties files in UTF-8, or in the encoding of their byte order mark. */
public final class PropertiesFiles {
  private PropertiesFiles() {}

  /** Returns the values without surrounding whitespace. Comments may be in any encoding. */
  public static Map<String, String> read(Path file) throws IOException {
    Properties properties = new Properties();
    try (InputStream input = Files.newInputStream(file)) {
      properties.load(InputText.decode(input, UTF_8));
    } catch (NoSuchFileException e) {
      throw new IOException("configuration file " + file + " does not exist", e);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage() + " Write a backslash as \\\\.", e);
    }
    Map<String, String> values = new TreeMap<>();
    for (String key : properties.stringPropertyNames()) {
      String value = properties.getProperty(key, "");
      if (!InputText.isValid(key) || !InputText.isValid(value)) {
        throw new IOException(file + ": the line of " + key + " is not UTF-8; save it as UTF-8");
      }
      values.put(key, value.strip());
    }
    return values;
  }
}
