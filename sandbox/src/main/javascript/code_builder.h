/*
 * Emits register code, and tracks the operand stack and the locals while translator.h walks the bytecode.
 *
 * An entry of the stack is "deferred" if its value is still in a local, a constant or a lower entry. An instruction
 * then borrows it from there. Otherwise the entry's own slot holds it, with a reference. No entry is deferred at a
 * label, or after its local is written.
 */
#ifndef CODE_BUILDER_H
#define CODE_BUILDER_H

#include "bytecode_analysis.h"
#include "register_code.h"

enum { MAX_STACK_DEPTH = 256, TRACKED_LOCAL_COUNT = 64 };

/* What holds on every path. Bit n is for local n. */
typedef struct {
  uint64_t initialized;
  uint64_t uninitialized;
} LocalFacts;

typedef struct {
  LocalFacts facts;
  uint16_t instruction_index;
  bool is_reached;
  bool is_emitted;
} Label;

typedef struct {
  Slot slot;
  bool is_owned;
} Operand;

typedef struct {
  Analysis analysis;
  RegisterCode layout;
  Label *labels;
  /* Null in the passes that only find the facts and the sizes. */
  RegisterCode *code;
  bool needs_another_pass;
  bool has_failed;
  int instruction_count;
  int stack_maps_size;
  /* Of the bytecode being translated, and of the first that is not yet. */
  int offset;
  int next_offset;
  bool is_reachable;
  LocalFacts facts;
  int depth;
  Slot sources[MAX_STACK_DEPTH];
} Builder;

static void append_instruction(Builder *builder, Instruction instruction) {
  if (builder->code != NULL) builder->code->instructions[builder->instruction_count] = instruction;
  builder->instruction_count++;
}

static void emit_instruction(Builder *builder, int opcode, int flags, Slot target, Operand left, Operand right) {
  flags |= (left.is_owned ? OWNS_LEFT : 0) | (right.is_owned ? OWNS_RIGHT : 0);
  append_instruction(builder, (Instruction){opcode, flags, target, .left = left.slot, .right = right.slot});
}

/* Also for a field of an instruction that is a number. */
static Operand borrow_slot(Slot slot) { return (Operand){slot}; }

static const Operand NO_OPERAND;

/* Describes the current stack for the next instruction. */
static void add_stack_map(Builder *builder, int bytecode_offset) {
  if (builder->code != NULL) {
    StackMap *map = (StackMap *)((char *)builder->code->stack_maps + builder->stack_maps_size);
    *map = (StackMap){builder->instruction_count, bytecode_offset, builder->depth};
    memcpy(map->sources, builder->sources, builder->depth * sizeof(Slot));
  }
  builder->stack_maps_size += sizeof(StackMap) + builder->depth * sizeof(Slot);
}

/* Call it once the instruction's operands are popped. */
static void expect_exception(Builder *builder) {
  add_stack_map(builder, get_next_offset(&builder->analysis, builder->offset));
}

/* Call it before the instruction's operands are popped. */
static void expect_deoptimization(Builder *builder) { add_stack_map(builder, builder->offset); }

static Slot get_stack_slot(const Builder *builder, int index) {
  return builder->layout.stack_slot + index * sizeof(JSValue);
}

static Slot get_local_slot(const Builder *builder, int index) {
  int argument_count = builder->analysis.bytecode->arg_count;
  return index < argument_count ? offsetof(Frame, slots) + index * sizeof(JSValue)
                                : builder->layout.variables_slot + (index - argument_count) * sizeof(JSValue);
}

static Slot get_constant_slot(const Builder *builder, JSValue constant) {
  return builder->layout.constants_slot + find_constant(&builder->analysis, constant) * sizeof(JSValue);
}

static void push_deferred(Builder *builder, Slot source) { builder->sources[builder->depth++] = source; }

static Slot push_owned(Builder *builder) {
  Slot slot = get_stack_slot(builder, builder->depth);
  push_deferred(builder, slot);
  return slot;
}

/* A `distance` of 1 is the top. */
static Operand peek_operand(const Builder *builder, int distance) {
  return borrow_slot(builder->sources[builder->depth - distance]);
}

static Operand pop_operand(Builder *builder) {
  Slot source = builder->sources[--builder->depth];
  return (Operand){source, source == get_stack_slot(builder, builder->depth)};
}

static void materialize_entry(Builder *builder, int index) {
  Slot slot = get_stack_slot(builder, index);
  if (builder->sources[index] == slot) return;
  emit_instruction(builder, R_COPY, 0, slot, borrow_slot(builder->sources[index]), NO_OPERAND);
  builder->sources[index] = slot;
}

/* Returns the slot of the first of the top `count` entries. */
static Slot materialize_top(Builder *builder, int count) {
  for (int index = builder->depth - count; index < builder->depth; index++) materialize_entry(builder, index);
  return get_stack_slot(builder, builder->depth - count);
}

static void materialize_stack(Builder *builder) { materialize_top(builder, builder->depth); }

static void reset_stack(Builder *builder, int offset) {
  for (builder->depth = 0; builder->depth < builder->analysis.stack_depths[offset];) push_owned(builder);
}

static uint64_t get_local_bit(int index) { return index < TRACKED_LOCAL_COUNT ? 1ull << index : 0; }

static bool is_initialized(const Builder *builder, int index) {
  return builder->facts.initialized & get_local_bit(index);
}

static bool is_uninitialized(const Builder *builder, int index) {
  return builder->facts.uninitialized & get_local_bit(index);
}

/* Precedes an instruction that writes the local `index`, and returns its slot. */
static Slot prepare_write(Builder *builder, int index, bool initializes) {
  Slot slot = get_local_slot(builder, index);
  for (int entry = 0; entry < builder->depth; entry++) {
    if (builder->sources[entry] == slot) materialize_entry(builder, entry);
  }
  uint64_t bit = get_local_bit(index);
  builder->facts.initialized = (builder->facts.initialized & ~bit) | (initializes ? bit : 0);
  builder->facts.uninitialized = (builder->facts.uninitialized & ~bit) | (initializes ? 0 : bit);
  return slot;
}

static Label *find_label(const Builder *builder, int offset) {
  int number = builder->analysis.positions[offset].label_number;
  return number == 0 ? NULL : &builder->labels[number - 1];
}

/* Adds a path to the label at `offset`, and returns its distance from the next instruction. */
static uint16_t link_label(Builder *builder, int offset) {
  materialize_stack(builder);
  Label *label = find_label(builder, offset);
  LocalFacts merged = {label->facts.initialized & builder->facts.initialized,
                       label->facts.uninitialized & builder->facts.uninitialized};
  builder->needs_another_pass |= label->is_emitted && memcmp(&merged, &label->facts, sizeof(merged)) != 0;
  label->facts = merged;
  label->is_reached = true;
  return (label->instruction_index - builder->instruction_count) * sizeof(Instruction);
}

static void start_label(Builder *builder, int offset) {
  Label *label = find_label(builder, offset);
  label->instruction_index = builder->instruction_count;
  label->is_emitted = true;
  builder->facts = label->facts;
  reset_stack(builder, offset);
}

#endif
