/*
 * The second form of a function, beside QuickJS's stack bytecode. Its instructions name their operands, so
 * most reads of variables and constants need no instruction and no reference counting.
 *
 * Both forms use the same frame. So register code leaves an uncommon instruction to QuickJS's interpreter (a
 * "step"), and the whole rest of a call after an exception or a failed check (a "deoptimization").
 */
#ifndef REGISTER_CODE_H
#define REGISTER_CODE_H

#include "objects.h"

/* target = left OPERATOR right, with the opcode of the bytecode. */
#define FOR_EACH_BINARY_OPERATOR(X)                                                                              \
  X(ADD, add) X(SUBTRACT, sub) X(MULTIPLY, mul) X(DIVIDE, div) X(REMAINDER, mod) X(AND, and) X(OR, or) X(XOR, xor) \
  X(SHIFT_LEFT, shl) X(SHIFT_RIGHT, sar) X(SHIFT_UNSIGNED, shr) X(POWER, pow) X(EQUAL, eq) X(NOT_EQUAL, neq)     \
  X(IN, in) X(INSTANCE_OF, instanceof)

/* target = OPERATOR left */
#define FOR_EACH_UNARY_OPERATOR(X) \
  X(NEGATE, neg) X(PLUS, plus) X(INCREMENT, inc) X(DECREMENT, dec) X(COMPLEMENT, not)

/* Each test has an opcode that sets target to its result, and then one that jumps by target if it holds. */
#define FOR_EACH_COMPARISON(X) X(LESS, lt) X(LESS_OR_EQUAL, lte) X(GREATER, gt) X(GREATER_OR_EQUAL, gte)

#define DECLARE_OPERATOR(name, bytecode_opcode) R_##name,
#define DECLARE_TEST(name, bytecode_opcode) R_##name, R_JUMP_IF_##name,

typedef enum {
  FOR_EACH_BINARY_OPERATOR(DECLARE_OPERATOR)
  FOR_EACH_UNARY_OPERATOR(DECLARE_OPERATOR)
  FOR_EACH_COMPARISON(DECLARE_TEST)
  DECLARE_TEST(STRICTLY_EQUAL, strict_eq)
  DECLARE_TEST(NULLISH, is_undefined_or_null)
  DECLARE_TEST(TRUTHY, if_true)
  R_JUMP,               /* by target */
  R_COPY,               /* target = left, where target holds nothing */
  R_STORE,              /* target = left, and releases the previous value */
  R_CLEAR,              /* releases target, and marks it as uninitialized */
  R_RELEASE,            /* left */
  R_SWAP,               /* left and right */
  R_THIS,               /* target = this */
  R_TYPE_OF,            /* target = typeof left */
  R_TO_KEY,             /* target = left as an integer, a string or a symbol */
  R_GET_CAPTURED,       /* target = the closure's variable number right */
  R_PUT_CAPTURED,       /* the closure's variable number right = left */
  R_GET_GLOBAL,         /* target = the global variable with the atom right */
  R_GET_FIELD,          /* target = left[the atom right] */
  R_GET_LENGTH,         /* target = left.length */
  R_GET_ELEMENT,        /* target = left[right] */
  R_PUT_FIELD,          /* left[the atom target] = right */
  R_PUT_ELEMENT,        /* left[right] = target */
  R_NEW_OBJECT,         /* target = an object of shape, whose fields are undefined */
  R_INITIALIZE_FIELD,   /* field number target of left = right */
  R_NEW_ARRAY,          /* target = an array of the right slots from left */
  R_NEW_CLOSURE,        /* target = a closure of the constant number right */
  R_SPREAD,             /* as OP_append, with the source in left */
  R_APPLY,              /* target = as OP_apply, with the function in left and the mode right */
  R_CALL,               /* target = left(the flags slots after left) */
  R_CALL_METHOD,        /* likewise, with the receiver right */
  R_CONSTRUCT,          /* likewise, with new.target in left and the constructor before it */
  R_RETURN,             /* left, after releasing the slots before right */
  R_START_LOOP,         /* target = a loop over left */
  R_ADVANCE_LOOP,       /* target = the next element of the loop left, and jumps by right unless it has ended */
  R_CLOSE_LOOP,         /* left */
  R_CLOSE_VARIABLE,     /* detaches closures from the variable number right */
  R_CHECK_INITIALIZED,  /* deoptimizes unless left is initialized */
  R_CHECK_OBJECT,       /* deoptimizes unless left is an object */
  R_STEP,               /* runs the bytecode in the next Instruction, with the stack's top at left */
  R_DEOPTIMIZE,
} Opcode;

/* An instruction releases the operands that it owns, and borrows the others. */
enum { OWNS_LEFT = 1, OWNS_RIGHT = 2, OWNS_TARGET = 4, NEGATION_SHIFT = 3, IS_NEGATED = 1 << NEGATION_SHIFT };

/* A slot's offset in its Frame, in bytes. */
typedef uint16_t Slot;

typedef struct {
  uint8_t opcode;
  uint8_t flags;
  Slot target;
  union {
    struct {
      Slot left;
      Slot right;
    };
    JSShape *shape;
  };
} Instruction;

typedef struct {
  JSStackFrame header;
  /* The arguments, the constants, the variables and the operand stack. */
  JSValue slots[];
} Frame;

/* The operand stack as the bytecode has it, where an instruction can throw, call or deoptimize. */
typedef struct {
  uint16_t instruction_index;
  uint16_t bytecode_offset;
  uint16_t depth;
  /* Where each entry's value is. */
  Slot sources[];
} StackMap;

typedef struct RegisterCode {
  Slot constants_slot;
  Slot variables_slot;
  Slot stack_slot;
  uint16_t frame_size;
  /* Otherwise the function never assigns an argument, and borrows them from the caller. */
  bool owns_arguments;
  uint16_t instruction_count;
  Instruction *instructions;
  /* In the order of their instructions. */
  StackMap *stack_maps;
  StackMap *stack_maps_end;
  /* Of the constants, which the bytecode keeps alive, and the variables. The instructions follow. */
  JSValue initial_values[];
} RegisterCode;

INLINE JSValue *get_slot(const Frame *frame, Slot slot) { return (JSValue *)((char *)frame + slot); }

static const StackMap *find_stack_map(const RegisterCode *code, const void *pc) {
  uint32_t index = ((const char *)pc - (const char *)code->instructions) / sizeof(Instruction);
  for (const StackMap *map = code->stack_maps;;) {
    const StackMap *next = (const StackMap *)(map->sources + map->depth);
    if (next == code->stack_maps_end || next->instruction_index > index) return map;
    map = next;
  }
}

/* `pc` is a frame's cur_pc, in either form of the function. */
static uint32_t get_bytecode_offset(const JSFunctionBytecode *bytecode, const uint8_t *pc) {
  const RegisterCode *code = bytecode->register_code;
  if (code == NULL || pc < (uint8_t *)code->instructions ||
      pc >= (uint8_t *)(code->instructions + code->instruction_count)) {
    return pc - bytecode->byte_code_buf;
  }
  return find_stack_map(code, pc)->bytecode_offset;
}

static void free_register_code(JSFunctionBytecode *bytecode) {
  RegisterCode *code = bytecode->register_code;
  if (code == NULL) return;
  for (int index = 0; index < code->instruction_count; index++) {
    const Instruction *instruction = &code->instructions[index];
    if (instruction->opcode == R_NEW_OBJECT) js_free_shape_null(runtime, instruction->shape);
    if (instruction->opcode == R_STEP) index++;
  }
  free_block(code->stack_maps);
  free_block(code);
}

#endif
