package dev.pawl.protocol.frames;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Utf8;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records in the Protocol Buffers wire format, for everything off the per-message path.
 *
 * <p>A record is a message, and a component's field number is its position, from 1. So a record may
 * gain components at its end: a reader skips the fields that it does not know, and gives a missing
 * one its default, which is 0, false, empty or, for a {@link Nullable} component, null.
 *
 * <pre>
 * int, long, boolean   int32, int64, bool
 * String, byte[]       string, bytes
 * an enum              its ordinal
 * a list               a repeated field, not packed; a list in a list is a message with field 1
 * a sealed interface   a message: 1 is the simple name of the record, and 2 is the record
 * </pre>
 *
 * <p>Types must not be recursive, which bounds the depth of any input.
 */
public final class RecordCodec {
  private static final int VARINT = 0;
  private static final int FIXED_64 = 1;
  private static final int DELIMITED = 2;
  private static final int FIXED_32 = 5;
  private static final int WIRE_TYPE_BITS = 3;

  /** Writes and reads one value, without its tag. */
  private record Codec(
      int wireType,
      BiConsumer<WireWriter, Object> writer,
      BiFunction<WireReader, Decoding, Object> reader) {}

  /** The limits of one call of {@link #read}. */
  private static final class Decoding {
    final int maxElementCount;
    final Consumer<Class<?>> typeCheck;
    int elementCount;

    Decoding(int maxElementCount, Consumer<Class<?>> typeCheck) {
      this.maxElementCount = maxElementCount;
      this.typeCheck = typeCheck;
    }

    void countElement() {
      if (++elementCount > maxElementCount) {
        throw new PawlException(
            ErrorCode.TOO_LARGE,
            "the request's lists have more than " + maxElementCount + " elements");
      }
    }
  }

  private enum Cardinality {
    SINGLE,
    NULLABLE,
    REPEATED
  }

  private record Field(Codec codec, Cardinality cardinality) {}

  private static final List<Field> SEALED_FIELDS =
      List.of(
          new Field(createCodec(String.class), Cardinality.SINGLE),
          new Field(
              new Codec(
                  DELIMITED, RecordCodec::writeActualType, (in, decoding) -> readDelimited(in)),
              Cardinality.SINGLE));

  private static final ClassValue<Codec> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private RecordCodec() {}

  /** Appends {@code value}, after its length. */
  public static void write(WireWriter writer, Class<?> type, Object value) {
    CODECS.get(type).writer().accept(writer, value);
  }

  /** Reads what {@link #write} wrote, or throws {@link MalformedDataException}. */
  public static <T> T read(WireReader reader, Class<T> type) {
    return read(reader, type, Integer.MAX_VALUE, actualType -> {});
  }

  /**
   * Reads untrusted input, in which an element of 2 bytes can take 100 in memory.
   *
   * @param maxElementCount the limit on the elements of all lists together
   * @param typeCheck gets the record class of each sealed value before it is read, and may throw
   */
  static <T> T read(
      WireReader reader, Class<T> type, int maxElementCount, Consumer<Class<?>> typeCheck) {
    return type.cast(
        CODECS.get(type).reader().apply(reader, new Decoding(maxElementCount, typeCheck)));
  }

  /** Returns the simple name of a sealed value's record, without decoding that. */
  static String readTypeName(WireReader reader) {
    return (String)
        requireNonNull(readMessage(reader, SEALED_FIELDS, new Decoding(0, actualType -> {}))[0]);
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
          VARINT,
          (out, value) -> out.writeVarint((Integer) value),
          (in, decoding) -> (int) in.readVarint());
    } else if (type == long.class || type == Long.class) {
      return new Codec(
          VARINT, (out, value) -> out.writeVarint((Long) value), (in, decoding) -> in.readVarint());
    } else if (type == boolean.class || type == Boolean.class) {
      return new Codec(
          VARINT,
          (out, value) -> out.writeBoolean((Boolean) value),
          (in, decoding) -> in.readVarint() != 0);
    } else if (type == String.class) {
      return new Codec(
          DELIMITED,
          (out, value) -> out.writeString((String) value),
          (in, decoding) -> in.readString());
    } else if (type == byte[].class) {
      return new Codec(
          DELIMITED,
          (out, value) -> out.writeSized((byte[]) value),
          (in, decoding) -> in.readSized());
    } else if (type.isEnum()) {
      return createEnumCodec(type);
    } else if (type.isRecord()) {
      return createRecordCodec(type);
    } else if (type.isSealed()) {
      return createSealedCodec(type);
    }
    throw new IllegalArgumentException("type " + type.getName() + " has no binary form");
  }

  private static Field createField(AnnotatedType type) {
    boolean isNullable = type.isAnnotationPresent(Nullable.class);
    if (!(type instanceof AnnotatedParameterizedType list)) {
      Codec codec = CODECS.get((Class<?>) type.getType());
      return new Field(codec, isNullable ? Cardinality.NULLABLE : Cardinality.SINGLE);
    } else if (isNullable) {
      return new Field(createListCodec(list), Cardinality.NULLABLE);
    }
    return createRepeatedField(list);
  }

  private static Field createRepeatedField(AnnotatedParameterizedType list) {
    AnnotatedType elementType = list.getAnnotatedActualTypeArguments()[0];
    Codec element =
        elementType instanceof AnnotatedParameterizedType innerList
            ? createListCodec(innerList)
            : CODECS.get((Class<?>) elementType.getType());
    return new Field(element, Cardinality.REPEATED);
  }

  private static Codec createListCodec(AnnotatedParameterizedType list) {
    List<Field> fields = List.of(createRepeatedField(list));
    return new Codec(
        DELIMITED,
        (out, value) -> writeMessage(out, fields, new Object[] {value}),
        (in, decoding) -> requireNonNull(readMessage(in, fields, decoding)[0]));
  }

  private static Codec createEnumCodec(Class<?> type) {
    Object[] constants = requireNonNull(type.getEnumConstants());
    return new Codec(
        VARINT,
        (out, value) -> out.writeVarint(((Enum<?>) value).ordinal()),
        (in, decoding) -> {
          int ordinal = in.readCount();
          if (ordinal >= constants.length) {
            throw new MalformedDataException("unknown " + type.getSimpleName() + " " + ordinal);
          }
          return constants[ordinal];
        });
  }

  private static Codec createSealedCodec(Class<?> type) {
    Map<String, Class<?>> recordsByName = new HashMap<>();
    collectRecords(type, recordsByName);
    return new Codec(
        DELIMITED,
        (out, value) ->
            writeMessage(
                out, SEALED_FIELDS, new Object[] {value.getClass().getSimpleName(), value}),
        (in, decoding) -> {
          @Nullable Object[] values = readMessage(in, SEALED_FIELDS, decoding);
          Class<?> actualType = recordsByName.get((String) values[0]);
          if (actualType == null) {
            throw new MalformedDataException("unknown kind of " + type.getSimpleName());
          }
          decoding.typeCheck.accept(actualType);
          return CODECS
              .get(actualType)
              .reader()
              .apply((WireReader) requireNonNull(values[1]), decoding);
        });
  }

  private static void writeActualType(WireWriter writer, Object value) {
    write(writer, value.getClass(), value);
  }

  /** Skips a delimited value, and returns a reader of it that starts at its length. */
  private static WireReader readDelimited(WireReader reader) {
    int start = reader.getPosition();
    reader.skip(reader.readCount());
    return new WireReader(reader.getArray(), start, reader.getPosition());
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
    RecordComponent[] components = requireNonNull(type.getRecordComponents());
    List<Field> fields = new ArrayList<>();
    List<Method> accessors = new ArrayList<>();
    for (RecordComponent component : components) {
      fields.add(createField(component.getAnnotatedType()));
      component.getAccessor().setAccessible(true);
      accessors.add(component.getAccessor());
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return new Codec(
          DELIMITED,
          (out, value) -> writeMessage(out, fields, getComponents(value, accessors)),
          (in, decoding) -> construct(constructor, readMessage(in, fields, decoding)));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("every record has a canonical constructor", e);
    }
  }

  private static @Nullable Object[] getComponents(Object record, List<Method> accessors) {
    @Nullable Object[] values = new Object[accessors.size()];
    try {
      for (int index = 0; index < values.length; index++) {
        values[index] = accessors.get(index).invoke(record);
        // Only a request has a caller to refuse. Other text, such as an error's, must get through.
        if (record instanceof Request<?> && values[index] instanceof String text) {
          Utf8.requireWellFormed(text, accessors.get(index).getName());
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read a component of " + record.getClass(), e);
    }
    return values;
  }

  private static Object construct(Constructor<?> constructor, @Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      throw new MalformedDataException("invalid " + constructor.getName() + ": " + e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot construct " + constructor.getName(), e);
    }
  }

  private static void writeMessage(
      WireWriter writer, List<Field> fields, @Nullable Object[] values) {
    int start = writer.beginSized();
    for (int index = 0; index < values.length; index++) {
      Field field = fields.get(index);
      int tag = (index + 1) << WIRE_TYPE_BITS | field.codec().wireType();
      Object value = values[index];
      if (field.cardinality() == Cardinality.REPEATED) {
        for (Object element : (List<?>) requireNonNull(value)) {
          field.codec().writer().accept(writer.writeVarint(tag), requireNonNull(element));
        }
      } else if (value != null || field.cardinality() == Cardinality.SINGLE) {
        field.codec().writer().accept(writer.writeVarint(tag), requireNonNull(value));
      }
    }
    writer.endSized(start);
  }

  @SuppressWarnings("unchecked")
  private static @Nullable Object[] readMessage(
      WireReader outer, List<Field> fields, Decoding decoding) {
    int start = outer.skip(outer.readCount());
    WireReader reader = new WireReader(outer.getArray(), start, outer.getPosition());
    @Nullable Object[] values = new Object[fields.size()];
    while (reader.hasRemaining()) {
      int tag = reader.readCount();
      int index = (tag >>> WIRE_TYPE_BITS) - 1;
      int wireType = tag & ((1 << WIRE_TYPE_BITS) - 1);
      if (index >= values.length) {
        skipValue(reader, wireType);
        continue;
      } else if (index < 0 || wireType != fields.get(index).codec().wireType()) {
        throw new MalformedDataException("field " + (index + 1) + " has wire type " + wireType);
      }
      if (fields.get(index).cardinality() == Cardinality.REPEATED) {
        decoding.countElement();
      }
      Object value = fields.get(index).codec().reader().apply(reader, decoding);
      if (fields.get(index).cardinality() != Cardinality.REPEATED) {
        values[index] = value;
      } else if (values[index] instanceof List<?> elements) {
        ((List<Object>) elements).add(value);
      } else {
        values[index] = new ArrayList<>(List.of(value));
      }
    }
    for (int index = 0; index < values.length; index++) {
      values[index] = completeValue(fields.get(index), values[index], decoding);
    }
    return values;
  }

  private static @Nullable Object completeValue(
      Field field, @Nullable Object value, Decoding decoding) {
    return switch (field.cardinality()) {
      case NULLABLE -> value;
      case REPEATED -> value == null ? List.of() : Collections.unmodifiableList((List<?>) value);
      // One zero byte is the default of every type: the number 0, or a length of 0.
      case SINGLE ->
          value == null
              ? field.codec().reader().apply(new WireReader(new byte[1]), decoding)
              : value;
    };
  }

  private static void skipValue(WireReader reader, int wireType) {
    switch (wireType) {
      case VARINT -> reader.readVarint();
      case FIXED_64 -> reader.skip(Long.BYTES);
      case DELIMITED -> reader.skip(reader.readCount());
      case FIXED_32 -> reader.skip(Integer.BYTES);
      default -> throw new MalformedDataException("unknown wire type " + wireType);
    }
  }
}
