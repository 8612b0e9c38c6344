package dev.pawl.sandbox.verifier;

import static dev.pawl.sandbox.verifier.TextAssembler.repeat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.pawl.sandbox.verifier.MachineCode.Stub;
import dev.pawl.sandbox.verifier.VerificationException.Rule;
import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CodeVerifierTest {
  private static final Path VIOLATIONS =
      Path.of("src/test/resources/dev/pawl/sandbox/verifier/violations.txt");

  static List<Arguments> listViolations() throws IOException {
    List<Arguments> violations = new ArrayList<>();
    Rule rule = null;
    for (String line : Files.readAllLines(VIOLATIONS)) {
      if (line.startsWith("[")) {
        rule = Rule.valueOf(line.substring(1, line.length() - 1));
      } else if (!line.isBlank() && !line.startsWith("#")) {
        violations.add(Arguments.of(rule, line));
      }
    }
    return violations;
  }

  @ParameterizedTest
  @MethodSource("listViolations")
  void acceptsTheFirstChoiceAndRejectsTheOthers(Rule rule, String template) {
    String[] parts = template.split("[{}]", -1);
    List<String> programs =
        Arrays.stream(parts[1].split("\\|", -1))
            .map(choice -> parts[0] + choice + parts[2] + "; RETURN")
            .toList();
    MachineCode valid = TextAssembler.assemble(programs.getFirst());
    assertThatCode(() -> CodeVerifier.verify(valid)).as(template).doesNotThrowAnyException();
    assertThat(programs.subList(1, programs.size()))
        .isNotEmpty()
        .allSatisfy(program -> assertRejected(TextAssembler.assemble(program), rule));
  }

  @Test
  @ExpectedFailure(value = "fuel-amount", message = "Expecting code to raise a throwable")
  void rejectsALongLoopThatChargesOneWord() {
    String loop = "top: nop;" + "add eax, ecx;".repeat(10_000) + "sub r15, 1; jge top; RETURN";

    assertRejected(TextAssembler.assemble(loop), Rule.FUEL_CHARGE);
  }

  @Test
  void namesTheOffsetAndTheRule() {
    assertThatCode(() -> CodeVerifier.verify(TextAssembler.assemble("nop; nop; syscall")))
        .hasMessage("invalid machine code at offset 0x2: the instruction is not admitted");
  }

  @Test
  void rejectsCodeThatRunsOffItsEnd() {
    CodeVerifier.verify(TextAssembler.assemble("jmp FALLBACK; mov eax, 1"));
    assertRejected(TextAssembler.assemble("mov eax, 1"), Rule.END_OF_CODE);
    assertRejected(TextAssembler.assemble("je FALLBACK"), Rule.END_OF_CODE);
    assertRejected(TextAssembler.assemble("jmp last; last: nop"), Rule.END_OF_CODE);
    assertRejected(TextAssembler.assemble("RETURN; bytes B801"), Rule.INSTRUCTION);
  }

  @Test
  void rejectsAnInvalidLayout() {
    byte[] bytes = TextAssembler.assemble("RETURN").bytes();
    long address = TextAssembler.ADDRESS;
    Map<Stub, Long> stubs = TextAssembler.STUB_ADDRESSES;
    int[] entry = {0};
    CodeVerifier.verify(new MachineCode(bytes, address, 0, entry, 8192, stubs));
    assertRejected(new MachineCode(bytes, address, 0, entry, 8193, stubs), Rule.LAYOUT);
    assertRejected(new MachineCode(bytes, address, -1, entry, 0, stubs), Rule.LAYOUT);
    assertRejected(new MachineCode(bytes, address, 0, entry, 0, Map.of()), Rule.LAYOUT);
    for (long stubAddress : new long[] {address + 1, stubs.get(Stub.EXIT)}) {
      Map<Stub, Long> changedStubs = new EnumMap<>(stubs);
      changedStubs.put(Stub.TOUCH, stubAddress);
      assertRejected(new MachineCode(bytes, address, 0, entry, 0, changedStubs), Rule.LAYOUT);
    }
    for (int offset : new int[] {-1, 1, bytes.length - 1, bytes.length}) {
      assertRejected(new MachineCode(bytes, address, 0, new int[] {offset}, 0, stubs), Rule.TARGET);
    }
  }

  static List<String> listQuadraticPrograms() {
    int count = 4000;
    return List.of(
        // Each sweep of the loop discards the zero extension of one more slot.
        "sub rsp, 65536; xor eax, eax;"
            + repeat(count + 1, i -> "mov [rsp + %d], rax;".formatted(8 * i))
            + "top: nop;"
            + repeat(
                count, i -> "mov rax, [rsp + %d]; mov [rsp + %d], rax;".formatted(8 * i + 8, 8 * i))
            + "mov [rsp + %d], rdi; sub r15, 1; jge top; jmp FALLBACK".formatted(8 * count),
        // Each block keeps a state with a large frame.
        "sub rsp, 65536;" + "bytes 7400;".repeat(count) + "jmp FALLBACK",
        // The same, in a function that much other code would pay for.
        "sub rsp, 65536;"
            + "bytes 7400;".repeat(5 * count)
            + "jmp FALLBACK; bytes "
            + "90".repeat(1 << 20),
        // Each check copies all earlier ranges.
        repeat(count, i -> "cmp byte [rbp + %d], 1; jb FALLBACK;".formatted(512 * i)) + "RETURN",
        // Each jump has an edge for each entry of one table.
        "table: entries "
            + "case, ".repeat(count)
            + "case;"
            + "mov ecx, %d; CLAMP; lea rcx, [table]; LOAD_TARGET; jmp rax;"
                .formatted(count)
                .repeat(count / 10)
            + "case: RETURN");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listQuadraticPrograms")
  void stopsAtTheWorkLimit(String program) {
    assertRejected(TextAssembler.assemble(program), Rule.WORK_LIMIT);
  }

  @Test
  void rangeSetsEqualSetsOfBytesWhoseSmallGapsAreFilled() {
    SplittableRandom random = new SplittableRandom(1);
    WorkLimit workLimit = new WorkLimit(0);
    for (int round = 0; round < 300; round++) {
      RangeSet[] sets = {RangeSet.EMPTY, RangeSet.EMPTY};
      BitSet[] models = {new BitSet(), new BitSet()};
      for (int step = 0; step < 20; step++) {
        int index = random.nextInt(2);
        BitSet model = models[index];
        if (random.nextInt(8) == 0) {
          sets[index] = sets[index].intersect(sets[1 - index], workLimit);
          model.and(models[1 - index]);
        } else {
          int start = 128 * random.nextInt(24) + random.nextInt(4);
          int end = start + random.nextInt(4);
          sets[index] = sets[index].add(start, end, workLimit);
          model.set(start, end);
          model.stream().boxed().toList().forEach(bit -> fillGapAfter(model, bit));
        }
        BitSet actual = new BitSet();
        IntStream.range(0, 4096).filter(i -> sets[index].contains(i, i + 1)).forEach(actual::set);
        assertThat(actual).isEqualTo(model);
      }
    }
  }

  private static void fillGapAfter(BitSet model, int bit) {
    int next = model.nextSetBit(bit + 1);
    if (next >= 0 && next - bit - 1 <= 256) {
      model.set(bit, next);
    }
  }

  private static void assertRejected(MachineCode code, Rule rule) {
    assertThatExceptionOfType(VerificationException.class)
        .isThrownBy(() -> CodeVerifier.verify(code))
        .extracting(VerificationException::getRule)
        .isEqualTo(rule);
  }
}
