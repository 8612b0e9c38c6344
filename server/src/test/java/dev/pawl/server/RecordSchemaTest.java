package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Request;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Lists the records that are sent or stored, and compares them with {@code record-schema.txt}. A
 * component's position is its field number, so moving one would silently change the format. A line
 * may only grow at its end; then copy {@code target/record-schema.txt} over the file.
 */
class RecordSchemaTest {
  private static final String FILE_NAME = "record-schema.txt";

  private final Map<String, String> linesByName = new TreeMap<>();

  @Test
  void recordsHaveTheirRecordedComponents() throws IOException, ClassNotFoundException {
    describe(Request.class);
    describe(ControlMessage.class);
    describe(Failure.class);
    describe(Class.forName("dev.pawl.control.catalog.CatalogFormat$Entry"));
    describe(Class.forName("dev.pawl.control.node.IdentityStore$Stored"));
    describe(Class.forName("dev.pawl.control.recovery.OverrideStore$Stored"));
    describe(Class.forName("dev.pawl.control.recovery.DiskRollbackDetector$Stored"));
    Files.write(Path.of("target", FILE_NAME), linesByName.values());

    assertThat(linesByName.values())
        .containsExactlyElementsOf(Files.readAllLines(Path.of("src/test/resources", FILE_NAME)));
  }

  /** Returns the name of {@code type}, and adds a line for each record and enum that it reaches. */
  private String describe(Type type) {
    if (type instanceof ParameterizedType list) {
      return "List<" + describe(list.getActualTypeArguments()[0]) + ">";
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isSealed()) {
      Arrays.stream(plain.getPermittedSubclasses()).forEach(this::describe);
    } else if (plain.isRecord() || plain.isEnum()) {
      String name = plain.getCanonicalName().substring(plain.getPackageName().length() + 1);
      linesByName.put(name, name + "(" + describeMembers(plain) + ")");
    }
    return plain.getSimpleName();
  }

  private String describeMembers(Class<?> type) {
    StringJoiner members = new StringJoiner(", ");
    if (type.isEnum()) {
      Arrays.stream(type.getEnumConstants())
          .forEach(value -> members.add(((Enum<?>) value).name()));
      return members.toString();
    }
    for (RecordComponent component : type.getRecordComponents()) {
      members.add(describe(component.getGenericType()) + " " + component.getName());
    }
    if (Request.class.isAssignableFrom(type)) {
      describe(((ParameterizedType) type.getGenericInterfaces()[0]).getActualTypeArguments()[0]);
    }
    return members.toString();
  }
}
