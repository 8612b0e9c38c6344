package dev.pawl.protocol;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of records, for everything off the per-message path.
 *
 * <p>A record is its components in order, so reordering or retyping one changes the format. An
 * {@code int} or {@code long} is a varint; a string, byte array or list follows its length; an enum
 * is its ordinal; a {@link Nullable} component follows a presence byte; and a value of a sealed
 * interface follows its record's simple name. Types must not be recursive.
 */
public final class RecordCodec {
  private record Codec(
      BiConsumer<WireWriter, Object> writer, Function<WireReader, Object> reader) {}

  private record Component(Method accessor, Codec codec, boolean isNullable) {}

  private static final ClassValue<Codec> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private RecordCodec() {}

  public static void write(WireWriter writer, Class<?> type, Object value) {
    CODECS.get(type).writer().accept(writer, value);
  }

  /** Reads one value, or throws {@link MalformedDataException}. */
  public static <T> T read(WireReader reader, Class<T> type) {
    return type.cast(CODECS.get(type).reader().apply(reader));
  }

  public static <T> byte[] encode(Class<T> type, T value) {
    WireWriter writer = new WireWriter();
    write(writer, type, value);
    return writer.toByteArray();
  }

  public static <T> T decode(Class<T> type, byte[] encoded) {
    return read(new WireReader(encoded), type);
  }

  private static Codec createCodec(Class<?> type) {
    if (type == int.class || type == Integer.class) {
      return new Codec(
          (out, value) -> out.writeVarint((Integer) value), in -> (int) in.readVarint());
    } else if (type == long.class || type == Long.class) {
      return new Codec((out, value) -> out.writeVarint((Long) value), WireReader::readVarint);
    } else if (type == boolean.class) {
      return new Codec((out, value) -> out.writeBoolean((Boolean) value), WireReader::readBoolean);
    } else if (type == String.class) {
      return new Codec((out, value) -> out.writeString((String) value), WireReader::readString);
    } else if (type == byte[].class) {
      return new Codec((out, value) -> out.writeSized((byte[]) value), WireReader::readSized);
    } else if (type.isEnum()) {
      Object[] constants = requireNonNull(type.getEnumConstants());
      return new Codec(
          (out, value) -> out.writeByte(((Enum<?>) value).ordinal()), in -> in.readEnum(constants));
    } else if (type.isRecord()) {
      return createRecordCodec(type);
    } else if (type.isSealed()) {
      return createSealedCodec(type);
    }
    throw new IllegalArgumentException("type " + type.getName() + " has no binary form");
  }

  private static Codec getCodec(AnnotatedType type) {
    if (!(type instanceof AnnotatedParameterizedType list)) {
      return CODECS.get((Class<?>) type.getType());
    }
    Codec element = getCodec(list.getAnnotatedActualTypeArguments()[0]);
    return new Codec(
        (out, value) -> {
          out.writeVarint(((List<?>) value).size());
          ((List<?>) value).forEach(item -> element.writer().accept(out, item));
        },
        in -> {
          List<Object> items = new ArrayList<>();
          for (int remaining = in.readCount(); remaining > 0; remaining--) {
            items.add(element.reader().apply(in));
          }
          return Collections.unmodifiableList(items);
        });
  }

  private static Codec createSealedCodec(Class<?> type) {
    Map<String, Class<?>> recordsByName = new HashMap<>();
    collectRecords(type, recordsByName);
    return new Codec(
        (out, value) ->
            write(out.writeString(value.getClass().getSimpleName()), value.getClass(), value),
        in -> {
          Class<?> actualType = recordsByName.get(in.readString());
          if (actualType == null) {
            throw new MalformedDataException("unknown kind of " + type.getSimpleName());
          }
          return read(in, actualType);
        });
  }

  private static void collectRecords(Class<?> type, Map<String, Class<?>> recordsByName) {
    if (type.isSealed()) {
      for (Class<?> subtype : requireNonNull(type.getPermittedSubclasses())) {
        collectRecords(subtype, recordsByName);
      }
    } else if (!type.equals(recordsByName.computeIfAbsent(type.getSimpleName(), name -> type))) {
      throw new IllegalArgumentException("two records are named " + type.getSimpleName());
    }
  }

  private static Codec createRecordCodec(Class<?> type) {
    RecordComponent[] declared = requireNonNull(type.getRecordComponents());
    List<Component> components = new ArrayList<>();
    for (RecordComponent component : declared) {
      component.getAccessor().setAccessible(true);
      AnnotatedType componentType = component.getAnnotatedType();
      boolean isNullable = componentType.isAnnotationPresent(Nullable.class);
      components.add(new Component(component.getAccessor(), getCodec(componentType), isNullable));
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return new Codec(
          (out, value) -> writeRecord(out, components, value),
          in -> readRecord(in, components, constructor));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("every record has a canonical constructor", e);
    }
  }

  private static void writeRecord(WireWriter writer, List<Component> components, Object record) {
    try {
      for (Component component : components) {
        Object value = component.accessor().invoke(record);
        if (component.isNullable()) {
          writer.writeBoolean(value != null);
        }
        if (value != null || !component.isNullable()) {
          component.codec().writer().accept(writer, requireNonNull(value));
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read a component of " + record.getClass(), e);
    }
  }

  private static Object readRecord(
      WireReader reader, List<Component> components, Constructor<?> constructor) {
    Object[] values = new Object[components.size()];
    for (int index = 0; index < values.length; index++) {
      Component component = components.get(index);
      if (!component.isNullable() || reader.readBoolean()) {
        values[index] = component.codec().reader().apply(reader);
      }
    }
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      throw new MalformedDataException("invalid " + constructor.getName() + ": " + e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot construct " + constructor.getName(), e);
    }
  }
}
