package dev.pawl.sandbox.verifier;

/** Machine code breaks the code contract, and must not become executable. */
public final class VerificationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The rules of the code contract. */
  public enum Rule {
    LAYOUT("the tables, instructions, context slots or stubs are out of range"),
    INSTRUCTION("the instruction is not admitted"),
    PREFIX("the prefix is not admitted"),
    REGISTER("the register is reserved or not admitted"),
    MEMORY_OPERAND("the memory operand has no admitted form"),
    UNEXTENDED_INDEX("the index register is not zero-extended"),
    UNCHECKED_ACCESS("the accessed range of linear memory is not checked"),
    SLOT_OUTSIDE_FRAME("the stack slot is outside the frame"),
    UNWRITTEN_SLOT("the stack slot is read before it is written"),
    FRAME_SIZE("the frame's size is out of range, differs between paths, or is not 0 at a return"),
    STACK_CHECK("a function is called without a stack check"),
    CALLEE_SAVED("a callee-saved register is not restored"),
    TARGET("the target of the jump or call is not admitted"),
    SHARED_INSTRUCTION("the instruction belongs to two functions"),
    END_OF_CODE("execution runs off the end of the code"),
    SEQUENCE("a check, division, table jump or return differs from its fixed sequence"),
    UNTESTED_CYCLE("a cycle passes no fuel test"),
    FUEL_CHARGE("the charges sum to less than 1 at a fuel test, or to less than 0 at a call"),
    WORK_LIMIT("verification exceeds its work limit");

    private final String violation;

    Rule(String violation) {
      this.violation = violation;
    }
  }

  private final Rule rule;
  private final int offset;

  VerificationException(Rule rule, int offset) {
    super("invalid machine code at offset 0x%x: %s".formatted(offset, rule.violation));
    this.rule = rule;
    this.offset = offset;
  }

  public Rule getRule() {
    return rule;
  }

  /** Returns the index in {@link MachineCode#bytes} of the instruction that breaks the rule. */
  public int getOffset() {
    return offset;
  }
}
