/* Translates a function's bytecode to register code, once QuickJS has compiled it. Include quickjs.c first. */
#ifndef TRANSLATOR_H
#define TRANSLATOR_H

#include "code_builder.h"

/* So that slots and distances fit in 16 bits. A larger function stays bytecode. */
enum { MAX_BYTECODE_SIZE = 24 << 10, MAX_LOCAL_COUNT = 4096, MAX_INSTRUCTION_COUNT = INT16_MAX / sizeof(Instruction) };

/* Returns the opcode of the next bytecode if only the current one leads to it. */
static int peek_opcode(const Builder *builder) {
  return find_label(builder, builder->next_offset) == NULL ? builder->analysis.bytes[builder->next_offset] : OP_invalid;
}

static bool accept_opcode(Builder *builder, int opcode) {
  if (peek_opcode(builder) != opcode) return false;
  builder->next_offset = get_next_offset(&builder->analysis, builder->next_offset);
  return true;
}

/* Passes the next bytecode if it is a branch, and returns its destination or NOT_FOUND. */
static int accept_branch(Builder *builder, bool *jumps_if_false) {
  int offset = builder->next_offset;
  *jumps_if_false = accept_opcode(builder, OP_if_false) || accept_opcode(builder, OP_if_false8);
  if (!*jumps_if_false && !accept_opcode(builder, OP_if_true) && !accept_opcode(builder, OP_if_true8)) return NOT_FOUND;
  return get_jump_offset(&builder->analysis, offset);
}

static bool is_shared(const Builder *builder, int index) {
  return builder->analysis.local_flags[index] & LOCAL_IS_SHARED;
}

static bool is_deferred_from(const Builder *builder, Slot slot) {
  int index = builder->depth;
  while (index > 0 && builder->sources[index - 1] != slot) index--;
  return index > 0;
}

/*
 * Returns the slot for a result. That is a local if the next bytecode stores the result there, and the local holds
 * nothing or is `replaceable`, which the instruction then releases. Emits nothing.
 */
static Slot select_target(Builder *builder, Operand replaceable) {
  int offset = builder->next_offset;
  /* The statement `x += 1` ends with dup, a store and drop. */
  bool is_duplicated = peek_opcode(builder) == OP_dup;
  offset += is_duplicated;
  Access access = decode_access(&builder->analysis, offset);
  if (!is_straight_line(&builder->analysis, builder->next_offset - 1, offset) || access.kind <= GET_ACCESS ||
      access.is_captured) {
    return push_owned(builder);
  }
  int kept_count = is_duplicated + (access.kind == SET_ACCESS);
  Slot slot = get_local_slot(builder, access.index);
  bool can_store = slot == replaceable.slot || (is_uninitialized(builder, access.index) && !access.is_checked);
  if (!can_store || is_deferred_from(builder, slot) || (kept_count > 0 && is_shared(builder, access.index))) {
    return push_owned(builder);
  }
  builder->next_offset = get_next_offset(&builder->analysis, offset);
  prepare_write(builder, access.index, true);
  while (kept_count-- > 0) push_deferred(builder, slot);
  return slot;
}

/* Emits an instruction that can throw, and has a result. */
static void emit_operation(Builder *builder, int opcode, Operand left, Operand right) {
  expect_exception(builder);
  emit_instruction(builder, opcode, 0, select_target(builder, NO_OPERAND), left, right);
}

static void emit_operator(Builder *builder, int opcode, Operand right) {
  Operand left = pop_operand(builder);
  expect_exception(builder);
  emit_instruction(builder, opcode, 0, select_target(builder, left), left, right);
}

static void emit_check(Builder *builder, int opcode, Operand operand) {
  expect_deoptimization(builder);
  emit_instruction(builder, opcode, 0, 0, operand, NO_OPERAND);
}

/* Merges a test with the negations and the branch that follow it. */
static void emit_test(Builder *builder, int opcode, bool is_negated, Operand right) {
  Operand left = pop_operand(builder);
  while (accept_opcode(builder, OP_lnot)) is_negated = !is_negated;
  bool jumps_if_false;
  int destination = accept_branch(builder, &jumps_if_false);
  bool is_branch = destination != NOT_FOUND;
  uint16_t distance = is_branch ? link_label(builder, destination) : 0;
  if (opcode < R_STRICTLY_EQUAL) expect_exception(builder);
  Slot target = is_branch ? distance : select_target(builder, NO_OPERAND);
  emit_instruction(builder, opcode + is_branch, is_negated != jumps_if_false ? IS_NEGATED : 0, target, left, right);
}

static void emit_deoptimization(Builder *builder) {
  emit_check(builder, R_DEOPTIMIZE, NO_OPERAND);
  builder->is_reachable = false;
}

static void emit_step(Builder *builder) {
  const uint8_t *pc = builder->analysis.bytes + builder->offset;
  int size = builder->next_offset - builder->offset;
  if (size >= sizeof(Instruction) || short_opcode_info(*pc).fmt == OP_FMT_label) return emit_deoptimization(builder);
  materialize_stack(builder);
  expect_exception(builder);
  emit_instruction(builder, R_STEP, 0, 0, borrow_slot(get_stack_slot(builder, builder->depth)), NO_OPERAND);
  /* The zero after the copy is OP_invalid, which ends the step. */
  Instruction copy = {0};
  memcpy(&copy, pc, size);
  append_instruction(builder, copy);
  builder->is_reachable = can_continue(*pc);
  if (builder->is_reachable) reset_stack(builder, builder->next_offset);
}

static void emit_function_return(Builder *builder, Operand result) {
  materialize_stack(builder);
  emit_instruction(builder, R_RETURN, 0, 0, result, borrow_slot(get_stack_slot(builder, builder->depth)));
  builder->is_reachable = false;
}

/* Moves the entry `distance` from the top down past `count` others. */
static void emit_rotation(Builder *builder, int distance, int count) {
  materialize_stack(builder);
  for (; count > 0; count--, distance++) {
    emit_instruction(builder, R_SWAP, 0, 0, peek_operand(builder, distance), peek_operand(builder, distance + 1));
  }
}

static void translate_drop(Builder *builder) {
  Operand operand = pop_operand(builder);
  if (operand.is_owned) emit_instruction(builder, R_RELEASE, 0, 0, operand, NO_OPERAND);
}

static void translate_goto(Builder *builder, int destination) {
  /* If nothing else leads there, the translation continues there, and entries stay deferred. */
  builder->next_offset = destination;
  if (builder->analysis.positions[destination].edge_count == 1) return;
  emit_instruction(builder, R_JUMP, 0, link_label(builder, destination), NO_OPERAND, NO_OPERAND);
  builder->is_reachable = false;
}

static void translate_captured_access(Builder *builder, Access access) {
  if (access.kind == SET_ACCESS) return emit_step(builder);
  expect_deoptimization(builder);
  if (access.kind == GET_ACCESS) {
    emit_instruction(builder, R_GET_CAPTURED, 0, select_target(builder, NO_OPERAND), NO_OPERAND,
                     borrow_slot(access.index));
  } else {
    emit_instruction(builder, R_PUT_CAPTURED, 0, 0, pop_operand(builder), borrow_slot(access.index));
  }
}

static void translate_local_access(Builder *builder, Access access) {
  Slot slot = get_local_slot(builder, access.index);
  if (access.is_checked && !is_initialized(builder, access.index)) {
    emit_check(builder, R_CHECK_INITIALIZED, borrow_slot(slot));
  }
  if (access.kind != GET_ACCESS) {
    Operand value = pop_operand(builder);
    emit_instruction(builder, R_STORE, 0, prepare_write(builder, access.index, true), value, NO_OPERAND);
  }
  if (access.kind != PUT_ACCESS) {
    push_deferred(builder, slot);
    if (is_shared(builder, access.index)) materialize_top(builder, 1);
  }
}

/* For x++ and x--, if their value is dropped after the store. */
static void translate_postfix_operator(Builder *builder, int opcode) {
  Access access = decode_access(&builder->analysis, builder->next_offset);
  int drop_offset = get_next_offset(&builder->analysis, builder->next_offset);
  Slot slot = get_local_slot(builder, access.index);
  if (access.kind != PUT_ACCESS || access.is_captured || builder->analysis.bytes[drop_offset] != OP_drop ||
      !is_straight_line(&builder->analysis, builder->offset, drop_offset) || peek_operand(builder, 1).slot != slot) {
    return emit_step(builder);
  }
  Operand operand = pop_operand(builder);
  prepare_write(builder, access.index, true);
  expect_exception(builder);
  emit_instruction(builder, opcode, 0, slot, operand, NO_OPERAND);
  builder->next_offset = drop_offset + 1;
}

static void translate_local_update(Builder *builder, int opcode, int index, Operand right) {
  Slot slot = prepare_write(builder, index, true);
  expect_exception(builder);
  emit_instruction(builder, opcode, 0, slot, borrow_slot(slot), right);
}

static void translate_call(Builder *builder, int opcode, int argument_count, bool is_tail_call) {
  if (argument_count > UINT8_MAX) return emit_deoptimization(builder);
  int count = argument_count + (opcode == R_CONSTRUCT ? 2 : 1);
  materialize_top(builder, count);
  Slot left = peek_operand(builder, argument_count + 1).slot;
  builder->depth -= count;
  Slot receiver = opcode == R_CALL_METHOD ? pop_operand(builder).slot : 0;
  expect_exception(builder);
  Slot target = is_tail_call ? push_owned(builder) : select_target(builder, NO_OPERAND);
  append_instruction(builder, (Instruction){opcode, argument_count, target, .left = left, .right = receiver});
  if (is_tail_call) emit_function_return(builder, pop_operand(builder));
}

/* Pops `count` entries into consecutive slots, which the instruction releases or takes over. */
static void translate_slot_range(Builder *builder, int opcode, int count, uint16_t right) {
  Slot first = materialize_top(builder, count);
  builder->depth -= count;
  emit_operation(builder, opcode, borrow_slot(first), borrow_slot(right));
}

static void translate_object(Builder *builder) {
  JSAtom names[MAX_LITERAL_FIELD_COUNT];
  int count = list_literal_fields(&builder->analysis, builder->offset, names);
  JSShape *shape = builder->code == NULL ? NULL : create_shape(names, count);
  builder->has_failed |= builder->code != NULL && shape == NULL;
  expect_exception(builder);
  append_instruction(builder, (Instruction){R_NEW_OBJECT, 0, push_owned(builder), .shape = shape});
}

static void translate_loop_advance(Builder *builder, int distance) {
  Operand loop = peek_operand(builder, 3 + distance);
  if (accept_opcode(builder, OP_drop)) {
    return emit_operation(builder, R_ADVANCE_LOOP, loop, borrow_slot(sizeof(Instruction)));
  }
  bool jumps_if_false;
  int destination = accept_branch(builder, &jumps_if_false);
  if (destination == NOT_FOUND) return emit_deoptimization(builder);
  materialize_stack(builder);
  expect_exception(builder);
  Slot target = push_owned(builder);
  Operand jump = borrow_slot(jumps_if_false ? link_label(builder, destination) : 2 * sizeof(Instruction));
  emit_instruction(builder, R_ADVANCE_LOOP, 0, target, loop, jump);
  if (!jumps_if_false) emit_instruction(builder, R_JUMP, 0, link_label(builder, destination), NO_OPERAND, NO_OPERAND);
}

/* Returns false for another instruction, or an atom that does not fit in a field. */
static bool translate_named_access(Builder *builder, const uint8_t *pc) {
  if (short_opcode_info(*pc).fmt != OP_FMT_atom) return false;
  int field_number = builder->analysis.positions[builder->offset].field_number;
  if (field_number != 0) {
    Operand value = pop_operand(builder);
    emit_instruction(builder, R_INITIALIZE_FIELD, 0, field_number - 1, peek_operand(builder, 1), value);
    return true;
  }
  JSAtom name = get_u32(pc + 1);
  if (name > UINT16_MAX) return false;
  switch (*pc) {
    case OP_get_var: emit_operation(builder, R_GET_GLOBAL, NO_OPERAND, borrow_slot(name)); return true;
    case OP_get_field: emit_operation(builder, R_GET_FIELD, pop_operand(builder), borrow_slot(name)); return true;
    case OP_get_field2: emit_operation(builder, R_GET_FIELD, peek_operand(builder, 1), borrow_slot(name)); return true;
    case OP_put_field: {
      Operand value = pop_operand(builder);
      Operand object = pop_operand(builder);
      expect_exception(builder);
      emit_instruction(builder, R_PUT_FIELD, 0, name, object, value);
      return true;
    }
    default: return false;
  }
}

static void translate_constant(Builder *builder, int opcode, Slot constant) {
  int branch = find_constant_branch(&builder->analysis, builder->offset);
  switch (opcode) {
    case OP_is_undefined: case OP_is_null: return emit_test(builder, R_STRICTLY_EQUAL, false, borrow_slot(constant));
    case OP_return_undef: return emit_function_return(builder, borrow_slot(constant));
  }
  if (opcode == OP_null || opcode == OP_undefined) {
    if (accept_opcode(builder, OP_eq)) return emit_test(builder, R_NULLISH, false, NO_OPERAND);
    if (accept_opcode(builder, OP_neq)) return emit_test(builder, R_NULLISH, true, NO_OPERAND);
  }
  push_deferred(builder, constant);
  if (branch != NOT_FOUND && is_straight_line(&builder->analysis, builder->offset, branch)) {
    translate_goto(builder, get_jump_offset(&builder->analysis, branch));
  }
}

#define BINARY_CASE(name, bytecode_opcode) \
  case OP_##bytecode_opcode: return emit_operator(builder, R_##name, pop_operand(builder));
#define UNARY_CASE(name, bytecode_opcode) \
  case OP_##bytecode_opcode: return emit_operator(builder, R_##name, NO_OPERAND);
#define COMPARISON_CASE(name, bytecode_opcode) \
  case OP_##bytecode_opcode: return emit_test(builder, R_##name, false, pop_operand(builder));

static void translate_instruction(Builder *builder) {
  const uint8_t *pc = builder->analysis.bytes + builder->offset;
  Access access = decode_access(&builder->analysis, builder->offset);
  if (access.kind != NO_ACCESS) {
    return (access.is_captured ? translate_captured_access : translate_local_access)(builder, access);
  }
  JSValue constant = decode_constant(&builder->analysis, builder->offset);
  if (!JS_IsUninitialized(constant)) return translate_constant(builder, *pc, get_constant_slot(builder, constant));
  if (translate_named_access(builder, pc)) return;
  Operand left, right, value;
  switch (*pc) {
    FOR_EACH_BINARY_OPERATOR(BINARY_CASE)
    FOR_EACH_UNARY_OPERATOR(UNARY_CASE)
    FOR_EACH_COMPARISON(COMPARISON_CASE)
    case OP_strict_eq:
    case OP_strict_neq: return emit_test(builder, R_STRICTLY_EQUAL, *pc == OP_strict_neq, pop_operand(builder));
    case OP_is_undefined_or_null: return emit_test(builder, R_NULLISH, false, NO_OPERAND);
    case OP_lnot: return emit_test(builder, R_TRUTHY, true, NO_OPERAND);
    case OP_if_true: case OP_if_true8: case OP_if_false: case OP_if_false8: {
      left = pop_operand(builder);
      uint16_t distance = link_label(builder, get_jump_offset(&builder->analysis, builder->offset));
      int flags = *pc == OP_if_false || *pc == OP_if_false8 ? IS_NEGATED : 0;
      return emit_instruction(builder, R_JUMP_IF_TRUTHY, flags, distance, left, NO_OPERAND);
    }
    case OP_goto: case OP_goto8: case OP_goto16:
      return translate_goto(builder, get_jump_offset(&builder->analysis, builder->offset));
    case OP_return: return emit_function_return(builder, pop_operand(builder));
    case OP_post_inc: return translate_postfix_operator(builder, R_INCREMENT);
    case OP_post_dec: return translate_postfix_operator(builder, R_DECREMENT);
    case OP_inc_loc: return translate_local_update(builder, R_INCREMENT, access.index, NO_OPERAND);
    case OP_dec_loc: return translate_local_update(builder, R_DECREMENT, access.index, NO_OPERAND);
    case OP_add_loc: return translate_local_update(builder, R_ADD, access.index, pop_operand(builder));
    case OP_set_loc_uninitialized:
      if (is_uninitialized(builder, access.index)) return;
      return emit_instruction(builder, R_CLEAR, 0, prepare_write(builder, access.index, false), NO_OPERAND, NO_OPERAND);
    case OP_close_loc:
      return emit_instruction(builder, R_CLOSE_VARIABLE, 0, 0, NO_OPERAND, borrow_slot(get_u16(pc + 1)));
    case OP_nop: return;
    case OP_drop: return translate_drop(builder);
    case OP_dup: return push_deferred(builder, peek_operand(builder, 1).slot);
    case OP_dup2:
      push_deferred(builder, peek_operand(builder, 2).slot);
      return push_deferred(builder, peek_operand(builder, 2).slot);
    case OP_swap: return emit_rotation(builder, 1, 1);
    case OP_rot3r: return emit_rotation(builder, 1, 2);
    case OP_perm3: return emit_rotation(builder, 2, 1);
    case OP_perm4: return emit_rotation(builder, 2, 2);
    case OP_insert2: case OP_insert3:
      push_deferred(builder, peek_operand(builder, 1).slot);
      return emit_rotation(builder, 2, *pc == OP_insert2 ? 1 : 2);
    case OP_nip:
      emit_rotation(builder, 1, 1);
      return translate_drop(builder);
    case OP_push_this:
      if (!(builder->analysis.bytecode->js_mode & JS_MODE_STRICT)) break;
      return emit_instruction(builder, R_THIS, 0, push_owned(builder), NO_OPERAND, NO_OPERAND);
    case OP_typeof:
      left = pop_operand(builder);
      return emit_instruction(builder, R_TYPE_OF, 0, push_owned(builder), left, NO_OPERAND);
    case OP_to_object: return emit_check(builder, R_CHECK_OBJECT, peek_operand(builder, 1));
    case OP_to_propkey2: emit_check(builder, R_CHECK_OBJECT, peek_operand(builder, 2)); /* Falls through. */
    case OP_to_propkey: return emit_operation(builder, R_TO_KEY, pop_operand(builder), NO_OPERAND);
    case OP_get_length: return emit_operation(builder, R_GET_LENGTH, pop_operand(builder), NO_OPERAND);
    case OP_get_array_el: case OP_get_array_el2:
      right = pop_operand(builder);
      return emit_operation(builder, R_GET_ELEMENT,
                            *pc == OP_get_array_el ? pop_operand(builder) : peek_operand(builder, 1), right);
    case OP_put_array_el:
      value = pop_operand(builder);
      right = pop_operand(builder);
      left = pop_operand(builder);
      expect_exception(builder);
      return emit_instruction(builder, R_PUT_ELEMENT, value.is_owned ? OWNS_TARGET : 0, value.slot, left, right);
    case OP_object: return translate_object(builder);
    case OP_array_from: return translate_slot_range(builder, R_NEW_ARRAY, get_u16(pc + 1), get_u16(pc + 1));
    case OP_apply: return translate_slot_range(builder, R_APPLY, 3, get_u16(pc + 1));
    case OP_append:
      materialize_top(builder, 3);
      expect_exception(builder);
      return emit_instruction(builder, R_SPREAD, 0, 0, pop_operand(builder), NO_OPERAND);
    case OP_fclosure8: return emit_operation(builder, R_NEW_CLOSURE, NO_OPERAND, borrow_slot(pc[1]));
    case OP_call0 ... OP_call3: return translate_call(builder, R_CALL, *pc - OP_call0, false);
    case OP_call: case OP_tail_call: return translate_call(builder, R_CALL, get_u16(pc + 1), *pc == OP_tail_call);
    case OP_call_method: case OP_tail_call_method:
      return translate_call(builder, R_CALL_METHOD, get_u16(pc + 1), *pc == OP_tail_call_method);
    case OP_call_constructor: return translate_call(builder, R_CONSTRUCT, get_u16(pc + 1), false);
    case OP_for_of_start: {
      left = pop_operand(builder);
      Slot loop = push_owned(builder);
      expect_exception(builder);
      push_owned(builder);
      push_owned(builder);
      return emit_instruction(builder, R_START_LOOP, 0, loop, left, NO_OPERAND);
    }
    case OP_for_of_next: return translate_loop_advance(builder, pc[1]);
    case OP_iterator_close:
      builder->depth -= 3;
      expect_exception(builder);
      return emit_instruction(builder, R_CLOSE_LOOP, 0, 0, borrow_slot(get_stack_slot(builder, builder->depth)),
                              NO_OPERAND);
  }
  emit_step(builder);
}

/* Translates from `offset` until the code jumps away or returns. */
static void translate_run(Builder *builder, int offset) {
  for (builder->is_reachable = true; builder->is_reachable; offset = builder->next_offset) {
    builder->offset = offset;
    builder->next_offset = get_next_offset(&builder->analysis, offset);
    translate_instruction(builder);
    if (!builder->is_reachable || builder->analysis.positions[builder->next_offset].edge_count <= 1) continue;
    if (find_label(builder, builder->next_offset)->is_emitted) return translate_goto(builder, builder->next_offset);
    link_label(builder, builder->next_offset);
    start_label(builder, builder->next_offset);
  }
}

static bool has_dead_zone(const Builder *builder, int index) {
  return builder->analysis.local_flags[index] & LOCAL_HAS_DEAD_ZONE;
}

static void run_translation_pass(Builder *builder) {
  const JSFunctionBytecode *bytecode = builder->analysis.bytecode;
  builder->needs_another_pass = false;
  builder->instruction_count = builder->stack_maps_size = builder->depth = 0;
  builder->facts = (LocalFacts){0};
  for (int index = 0; index < bytecode->arg_count + bytecode->var_count; index++) {
    *(has_dead_zone(builder, index) ? &builder->facts.uninitialized : &builder->facts.initialized) |=
        get_local_bit(index);
  }
  for (int index = 0; index < builder->analysis.label_count; index++) {
    builder->labels[index].is_reached = builder->labels[index].is_emitted = false;
  }
  if (find_label(builder, 0) == NULL) {
    translate_run(builder, 0);
  } else {
    link_label(builder, 0);
  }
  for (int previous_count = -1; previous_count != builder->instruction_count;) {
    previous_count = builder->instruction_count;
    for (int offset = 0; offset < bytecode->byte_code_len; offset++) {
      const Label *label = find_label(builder, offset);
      if (label == NULL || !label->is_reached || label->is_emitted) continue;
      start_label(builder, offset);
      translate_run(builder, offset);
    }
  }
}

static void build_register_code(Builder *builder) {
  const Analysis *analysis = &builder->analysis;
  JSFunctionBytecode *bytecode = analysis->bytecode;
  RegisterCode *layout = &builder->layout;
  layout->constants_slot = offsetof(Frame, slots) + bytecode->arg_count * sizeof(JSValue);
  layout->variables_slot = layout->constants_slot + analysis->constant_count * sizeof(JSValue);
  layout->stack_slot = layout->variables_slot + bytecode->var_count * sizeof(JSValue);
  layout->frame_size = layout->stack_slot + bytecode->stack_size * sizeof(JSValue);
  layout->owns_arguments = analysis->assigns_arguments;
  for (int index = 0; index < analysis->label_count; index++) builder->labels[index].facts = (LocalFacts){-1, -1};
  do {
    run_translation_pass(builder);
  } while (builder->needs_another_pass);
  if (builder->instruction_count > MAX_INSTRUCTION_COUNT) return;

  int value_count = analysis->constant_count + bytecode->var_count;
  RegisterCode *code = allocate_dense_block(sizeof(RegisterCode) + value_count * sizeof(JSValue) +
                                            builder->instruction_count * sizeof(Instruction));
  StackMap *stack_maps = allocate_block(builder->stack_maps_size);
  if (code == NULL || stack_maps == NULL) return;
  *code = *layout;
  code->instruction_count = builder->instruction_count;
  code->instructions = (Instruction *)(code->initial_values + value_count);
  code->stack_maps = stack_maps;
  code->stack_maps_end = (StackMap *)((char *)stack_maps + builder->stack_maps_size);
  memcpy(code->initial_values, analysis->constants, analysis->constant_count * sizeof(JSValue));
  for (int index = 0; index < bytecode->var_count; index++) {
    bool is_lexical = has_dead_zone(builder, bytecode->arg_count + index);
    code->initial_values[analysis->constant_count + index] = is_lexical ? JS_UNINITIALIZED : JS_UNDEFINED;
  }
  builder->code = bytecode->register_code = code;
  run_translation_pass(builder);
  if (!builder->has_failed) return;
  release_value(JS_GetException(context));
  free_register_code(bytecode);
  bytecode->register_code = NULL;
}

/* Generators, async functions and a few others keep only their bytecode, as does any function if memory is exhausted.
 */
static void translate_function(JSFunctionBytecode *bytecode, const uint16_t *stack_depths) {
  int local_count = bytecode->arg_count + bytecode->var_count;
  if (bytecode->func_kind != JS_FUNC_NORMAL || bytecode->is_derived_class_constructor ||
      local_count > MAX_LOCAL_COUNT || bytecode->byte_code_len > MAX_BYTECODE_SIZE ||
      bytecode->stack_size > MAX_STACK_DEPTH) {
    return;
  }
  size_t positions_size = (bytecode->byte_code_len + 1) * sizeof(Position);
  char *tables = js_mallocz_rt(runtime, positions_size + local_count);
  if (tables == NULL) return;
  Builder builder = {
      {bytecode, bytecode->byte_code_buf, stack_depths, (Position *)tables, (uint8_t *)tables + positions_size}};
  if (analyze_function(&builder.analysis)) {
    builder.labels = js_mallocz_rt(runtime, builder.analysis.label_count * sizeof(Label));
    if (builder.labels != NULL) build_register_code(&builder);
  }
  free_block(builder.labels);
  free_block(tables);
}

#endif
