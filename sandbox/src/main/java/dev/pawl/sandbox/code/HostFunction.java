package dev.pawl.sandbox.code;

import static dev.pawl.sandbox.code.ValueType.F64;
import static dev.pawl.sandbox.code.ValueType.I32;
import static dev.pawl.sandbox.code.ValueType.I64;

import java.util.List;

/** The functions of Pawl's own ABI. */
@SuppressWarnings("ImmutableEnumChecker") // FunctionType holds unmodifiable lists.
public enum HostFunction implements ImportedFunction {
  INPUT_SIZE("pawl.input_size", List.of(), List.of(I32)),
  INPUT_READ("pawl.input_read", List.of(I32, I32, I32), List.of()),
  KEY_READ("pawl.key_read", List.of(I32, I32), List.of(I32)),
  STATE_SIZE("pawl.state_size", List.of(), List.of(I32)),
  STATE_RESIZE("pawl.state_resize", List.of(I32), List.of()),
  STATE_READ("pawl.state_read", List.of(I32, I32, I32), List.of()),
  STATE_WRITE("pawl.state_write", List.of(I32, I32, I32), List.of()),
  CONFIG_SIZE("pawl.config_size", List.of(), List.of(I32)),
  CONFIG_READ("pawl.config_read", List.of(I32, I32, I32), List.of()),
  EMIT("pawl.emit", List.of(I32, I32), List.of()),
  NOW_MILLIS("pawl.now_millis", List.of(), List.of(I64)),
  RANDOM_U64("pawl.random_u64", List.of(), List.of(I64)),
  TIMER_SET("pawl.timer_set", List.of(I32, I64), List.of()),
  TIMER_CANCEL("pawl.timer_cancel", List.of(I32), List.of()),
  /** Its last three arguments are in the word after the call. */
  SEND("pawl.send", List.of(I32, I32, I32, I32, I32, I32), List.of()),
  LOG("pawl.log", List.of(I32, I32), List.of()),
  ABORT("pawl.abort", List.of(I32, I32), List.of()),
  /** AssemblyScript's {@code abort(message, fileName, line, column)}. */
  ASSEMBLYSCRIPT_ABORT("env.abort", List.of(I32, I32, I32, I32), List.of()),
  ASSEMBLYSCRIPT_SEED("env.seed", List.of(), List.of(F64)),
  ASSEMBLYSCRIPT_NOW("env.Date.now", List.of(), List.of(F64)),
  ASSEMBLYSCRIPT_LOG("env.console.log", List.of(I32), List.of());

  private static final HostFunction[] VALUES = values();

  private final String importName;
  private final FunctionType type;

  HostFunction(String importName, List<ValueType> parameters, List<ValueType> results) {
    this.importName = importName;
    this.type = new FunctionType(parameters, results);
  }

  public static HostFunction get(int ordinal) {
    return VALUES[ordinal];
  }

  /** Returns whether the word after its call has the registers of arguments 4 to 6. */
  public boolean hasOperandWord() {
    return this == SEND;
  }

  @Override
  public String getImportName() {
    return importName;
  }

  @Override
  public FunctionType getType() {
    return type;
  }
}
