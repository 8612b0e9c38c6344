package dev.pawl.bench.workload;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * A random sequence of invertible 64-bit operations, which makes each tenant's module differ in
 * code. It becomes the body of {@code mix_for_tenant}, the last function of a fleet guest.
 */
public final class TenantProgram {
  private static final int MIN_STEP_COUNT = 8;
  private static final int MAX_STEP_COUNT = 16;

  private static final int MODULE_HEADER_SIZE = 8;
  private static final int CODE_SECTION_ID = 10;
  private static final int END = 0x0b;
  private static final int LOCAL_GET = 0x20;
  private static final int LOCAL_TEE = 0x22;
  private static final int I64_CONST = 0x42;
  private static final int I64_SHR_U = 0x88;

  private enum Operation {
    ADD(0x7c),
    MULTIPLY(0x7e),
    XOR(0x85),
    XOR_SHIFTED(0x85),
    ROTATE(0x89);

    final int opcode;

    Operation(int opcode) {
      this.opcode = opcode;
    }
  }

  /** The operand is odd and positive, so every step is invertible and none is a shift by 0. */
  private record Step(Operation operation, long operand) {}

  private final List<Step> steps;

  public TenantProgram(long seed) {
    var random = new SplittableRandom(seed);
    Operation[] operations = Operation.values();
    steps =
        Stream.generate(
                () ->
                    new Step(
                        operations[random.nextInt(operations.length)], random.nextLong() >>> 1 | 1))
            .limit(random.nextInt(MIN_STEP_COUNT, MAX_STEP_COUNT + 1))
            .toList();
  }

  long evaluate(long argument) {
    long value = argument;
    for (Step step : steps) {
      value =
          switch (step.operation) {
            case ADD -> value + step.operand;
            case MULTIPLY -> value * step.operand;
            case XOR -> value ^ step.operand;
            case XOR_SHIFTED -> value ^ (value >>> step.operand);
            case ROTATE -> Long.rotateLeft(value, (int) step.operand);
          };
    }
    return value;
  }

  /** Returns a line for each step, such as {@code ROTATE 17}. */
  public String describeSteps() {
    return steps.stream().map(step -> step.operation + " " + step.operand).collect(joining("\n"));
  }

  /** Returns {@code template} with this program as the body of its last function. */
  public byte[] linkInto(byte[] template) {
    var reader = new Leb128Reader(template);
    while (template[reader.position++] != CODE_SECTION_ID) {
      reader.skipSized();
    }
    int sizeOffset = reader.position;
    int sectionSize = reader.readUnsigned();
    int sectionStart = reader.position;
    for (int remaining = reader.readUnsigned(); remaining > 1; remaining--) {
      reader.skipSized();
    }
    var section = new ByteArrayOutputStream();
    section.write(template, sectionStart, reader.position - sectionStart);
    writeSized(section, encodeBody());

    var module = new ByteArrayOutputStream();
    module.write(template, 0, sizeOffset);
    writeSized(module, section);
    int sectionEnd = sectionStart + sectionSize;
    module.write(template, sectionEnd, template.length - sectionEnd);
    return module.toByteArray();
  }

  private ByteArrayOutputStream encodeBody() {
    var body = new ByteArrayOutputStream();
    // No local declarations, then the parameter.
    body.writeBytes(new byte[] {0, LOCAL_GET, 0});
    for (Step step : steps) {
      boolean isShifted = step.operation == Operation.XOR_SHIFTED;
      if (isShifted) {
        body.writeBytes(new byte[] {LOCAL_TEE, 0, LOCAL_GET, 0});
      }
      body.write(I64_CONST);
      writeNonNegative(body, step.operand);
      if (isShifted) {
        body.write(I64_SHR_U);
      }
      body.write(step.operation.opcode);
    }
    body.write(END);
    return body;
  }

  private static void writeSized(ByteArrayOutputStream output, ByteArrayOutputStream content) {
    writeNonNegative(output, content.size());
    output.writeBytes(content.toByteArray());
  }

  /** Writes bytes that decode to {@code value} both as signed and as unsigned LEB128. */
  private static void writeNonNegative(ByteArrayOutputStream output, long value) {
    long remaining = value;
    for (; remaining >= 0x40; remaining >>>= 7) {
      output.write((int) remaining | 0x80);
    }
    output.write((int) remaining);
  }

  private static final class Leb128Reader {
    final byte[] bytes;
    int position = MODULE_HEADER_SIZE;

    Leb128Reader(byte[] bytes) {
      this.bytes = bytes;
    }

    int readUnsigned() {
      byte next = bytes[position++];
      return next >= 0 ? next : (next & 0x7f) | readUnsigned() << 7;
    }

    void skipSized() {
      int size = readUnsigned();
      position += size;
    }
  }
}
