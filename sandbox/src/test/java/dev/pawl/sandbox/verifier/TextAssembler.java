package dev.pawl.sandbox.verifier;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.github.icedland.iced.x86.asm.AsmMemoryOperand;
import com.github.icedland.iced.x86.asm.AsmRegister64;
import com.github.icedland.iced.x86.asm.AsmRegisters;
import com.github.icedland.iced.x86.asm.CodeAssembler;
import com.github.icedland.iced.x86.asm.CodeAssemblerResult;
import com.github.icedland.iced.x86.asm.CodeLabel;
import com.github.icedland.iced.x86.enc.BlockEncoderOptions;
import dev.pawl.sandbox.verifier.MachineCode.Stub;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Assembles Intel syntax with the decoder's library, so that no test depends on the compiler.
 *
 * <p>Statements are separated by semicolons. {@code bytes 0F05} emits raw bytes, and {@code entries
 * a, b} a table, which must precede the instructions. The first instruction starts a function, and
 * so does each label whose name starts with {@code function}.
 */
public final class TextAssembler {
  static final int CONTEXT_SLOT_COUNT = 4;
  static final long ADDRESS = 0x7F00_0010_0000L;
  static final Map<Stub, Long> STUB_ADDRESSES =
      Arrays.stream(Stub.values())
          .collect(toMap(stub -> stub, stub -> ADDRESS - 4096 + 64L * stub.ordinal()));

  private static final Map<String, String> MACROS =
      Map.of(
          "RETURN", "sub r15, 1; jl SUSPEND; ret",
          "CHECK_STACK", "cmp rsp, [rbx - 8]; jb FALLBACK",
          "CHECK_RAX", "cmp byte [rbp + rax], 8; jb FALLBACK",
          "CLAMP", "cmp eax, ecx; cmovae eax, ecx",
          "LOAD_TARGET", "movsxd rax, dword [rcx + rax * 4]; add rax, rcx");
  private static final Map<String, List<Method>> METHODS_BY_MNEMONIC =
      Arrays.stream(CodeAssembler.class.getMethods()).collect(groupingBy(Method::getName));
  private static final Map<String, Field> REGISTERS =
      Arrays.stream(AsmRegisters.class.getFields()).collect(toMap(Field::getName, field -> field));

  private final long address;
  private final Map<Stub, Long> stubAddresses;
  private final CodeAssembler assembler = new CodeAssembler(Long.SIZE);
  private final Map<String, CodeLabel> labels = new HashMap<>();
  private final Map<String, String[]> tables = new LinkedHashMap<>();
  private String lastLabel = "";
  private int tableBytes;

  private TextAssembler(long address, Map<Stub, Long> stubAddresses) {
    this.address = address;
    this.stubAddresses = stubAddresses;
  }

  static MachineCode assemble(String source) {
    return assemble(source, ADDRESS, STUB_ADDRESSES);
  }

  public static MachineCode assemble(String source, long address, Map<Stub, Long> stubAddresses) {
    TextAssembler textAssembler = new TextAssembler(address, stubAddresses);
    try {
      textAssembler.addStatements(source);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(source, e);
    }
    return textAssembler.link();
  }

  public static String repeat(int count, IntFunction<String> createStatements) {
    return IntStream.range(0, count).mapToObj(createStatements).collect(joining());
  }

  private void addStatements(String source) throws ReflectiveOperationException {
    for (String statement : source.split(";", -1)) {
      String[] parts = statement.strip().split(" +", 2);
      String rest = parts.length == 1 ? "" : parts[1];
      if (parts[0].endsWith(":")) {
        lastLabel = parts[0].replace(":", "");
        assembler.label(getLabel(lastLabel));
        assembler.zero_bytes();
        addStatements(rest);
      } else if (MACROS.containsKey(parts[0])) {
        addStatements(MACROS.get(parts[0]));
      } else if (parts[0].equals("bytes")) {
        assembler.db(HexFormat.of().parseHex(rest));
      } else if (parts[0].equals("entries")) {
        String[] targets = rest.split(", ", -1);
        tables.put(lastLabel, targets);
        tableBytes += Integer.BYTES * targets.length;
        assembler.db(new byte[Integer.BYTES * targets.length]);
      } else if (!parts[0].isEmpty()) {
        addInstruction(parts[0], rest.isEmpty() ? new String[0] : rest.split(", ", -1));
      }
    }
  }

  private void addInstruction(String mnemonic, String[] operands)
      throws ReflectiveOperationException {
    for (Method method : METHODS_BY_MNEMONIC.get(mnemonic)) {
      Class<?>[] types = method.getParameterTypes();
      List<Object> arguments = new ArrayList<>();
      for (int i = 0; types.length == operands.length && i < types.length; i++) {
        Object operand = parseOperand(operands[i]);
        if (operand instanceof Long number && types[i] == int.class) {
          arguments.add(number.intValue());
        } else if (types[i].isInstance(operand)
            || (operand instanceof Long && types[i] == long.class)) {
          arguments.add(operand);
        }
      }
      if (types.length == operands.length && arguments.size() == types.length) {
        method.invoke(assembler, arguments.toArray());
        return;
      }
    }
    throw new NoSuchMethodException(mnemonic + Arrays.toString(operands));
  }

  private Object parseOperand(String text) throws ReflectiveOperationException {
    if (text.endsWith("]")) {
      return parseMemoryOperand(text);
    } else if (REGISTERS.containsKey(text)) {
      return REGISTERS.get(text).get(null);
    } else if (Character.isUpperCase(text.charAt(0))) {
      return stubAddresses.get(Stub.valueOf(text));
    }
    return Character.isLetter(text.charAt(0)) ? getLabel(text) : Long.decode(text);
  }

  /** Parses {@code size [base + index * scale + displacement]} or {@code [label]}. */
  private AsmMemoryOperand parseMemoryOperand(String text) throws ReflectiveOperationException {
    String[] sizeAndTerms = text.replace(" ", "").replace("-", "+-").split("[\\[\\]]", -1);
    String[] terms = sizeAndTerms[1].split("\\+", -1);
    Object base = parseOperand(terms[0]);
    String factory = (sizeAndTerms[0].isEmpty() ? "mem" : sizeAndTerms[0]) + "_ptr";
    Class<?> baseType = base instanceof Long ? long.class : base.getClass();
    var operand =
        (AsmMemoryOperand) AsmRegisters.class.getMethod(factory, baseType).invoke(null, base);
    for (int i = 1; i < terms.length; i++) {
      String[] factors = terms[i].split("\\*", -1);
      Object term = parseOperand(factors[0]);
      operand =
          term instanceof AsmRegister64 index
              ? operand.index(index, factors.length == 1 ? 1 : Integer.parseInt(factors[1]))
              : operand.displacement((Long) term);
    }
    return operand;
  }

  private CodeLabel getLabel(String name) {
    return labels.computeIfAbsent(name, assembler::createLabel);
  }

  private MachineCode link() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Object result =
        assembler.assemble(
            output::write, address, BlockEncoderOptions.RETURN_NEW_INSTRUCTION_OFFSETS);
    if (!(result instanceof CodeAssemblerResult addresses)) {
      throw new IllegalArgumentException(result.toString());
    }
    ByteBuffer bytes = ByteBuffer.wrap(output.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    tables.forEach(
        (table, targets) -> {
          for (String target : targets) {
            bytes.putInt(getOffset(target, addresses) - getOffset(table, addresses));
          }
        });
    List<Integer> functionOffsets = new ArrayList<>(List.of(tableBytes));
    labels.keySet().stream()
        .filter(name -> name.startsWith("function"))
        .forEach(name -> functionOffsets.add(getOffset(name, addresses)));
    return new MachineCode(
        bytes.array(),
        address,
        tableBytes,
        functionOffsets.stream().mapToInt(Integer::intValue).sorted().toArray(),
        CONTEXT_SLOT_COUNT,
        stubAddresses);
  }

  private int getOffset(String name, CodeAssemblerResult addresses) {
    long target =
        labels.containsKey(name)
            ? addresses.getLabelRIP(labels.get(name))
            : stubAddresses.get(Stub.valueOf(name));
    return (int) (target - address);
  }
}
