package dev.pawl.sandbox;

import dev.pawl.sandbox.code.ValueType;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Writes the binary format, for guests that are too large to translate from text. */
public final class WasmWriter extends ByteArrayOutputStream {
  WasmWriter writeHex(String hex) {
    writeBytes(HexFormat.of().parseHex(hex));
    return this;
  }

  /** Writes signed LEB128, which is also valid as unsigned LEB128 if it is not negative. */
  public WasmWriter writeNumber(long value) {
    long remaining = value;
    for (; remaining < -64 || remaining >= 64; remaining >>= 7) {
      write((int) remaining | 0x80);
    }
    write((int) remaining & 0x7f);
    return this;
  }

  WasmWriter writeLittleEndian(long value, int byteCount) {
    for (int i = 0; i < byteCount; i++) {
      write((int) (value >> (8 * i)));
    }
    return this;
  }

  WasmWriter writeConstant(ValueType type, long bits) {
    write(0x41 + Operator.TYPES.indexOf(type));
    return switch (type) {
      case F32 -> writeLittleEndian(bits, Float.BYTES);
      case F64 -> writeLittleEndian(bits, Double.BYTES);
      default -> writeNumber(bits);
    };
  }

  public WasmWriter writeName(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    writeNumber(bytes.length).writeBytes(bytes);
    return this;
  }

  WasmWriter writeAll(WasmWriter contents) {
    write(contents.buf, 0, contents.count);
    return this;
  }

  WasmWriter writeSized(WasmWriter contents) {
    return writeNumber(contents.size()).writeAll(contents);
  }

  public WasmWriter writeSection(int id, WasmWriter contents) {
    return writeNumber(id).writeSized(contents);
  }
}
