package dev.pawl.server;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Request;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Creates one request of every kind, so that a test notices a new kind. */
final class SampleRequests {
  private final Map<String, Object> valuesByName;

  private SampleRequests(Map<String, Object> valuesByName) {
    this.valuesByName = valuesByName;
  }

  /** A component that {@code valuesByName} lacks is zero, empty, or a list of one such record. */
  static List<Request<?>> createAll(Map<String, Object> valuesByName) {
    SampleRequests samples = new SampleRequests(valuesByName);
    return Stream.<Class<?>>of(CatalogRequest.class, PartitionRequest.class, NodeRequest.class)
        .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
        .<Request<?>>map(type -> (Request<?>) samples.createValue(type))
        .toList();
  }

  private Object createValue(Type type) {
    if (type instanceof ParameterizedType list) {
      return List.of(createValue(list.getActualTypeArguments()[0]));
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return createRecord(plain);
    } else if (plain.isEnum()) {
      return plain.getEnumConstants()[0];
    } else if (plain.isSealed()) {
      return createValue(plain.getPermittedSubclasses()[0]);
    }
    return switch (plain.getSimpleName()) {
      case "int", "Integer" -> 0;
      case "long", "Long" -> 0L;
      case "boolean", "Boolean" -> false;
      case "String" -> "x";
      case "byte[]" -> new byte[0];
      default -> throw new AssertionError("no sample of " + plain);
    };
  }

  private Object createRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Object[] values = Arrays.stream(components).map(this::createComponent).toArray();
    try {
      return type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("no sample of " + type, e);
    }
  }

  private Object createComponent(RecordComponent component) {
    Object sample = createValue(component.getGenericType());
    Object value = valuesByName.get(component.getName());
    return sample.getClass().isInstance(value) ? value : sample;
  }
}
