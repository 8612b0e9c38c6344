/* Finds what translator.h must know about a function's bytecode in advance. Include quickjs.c first. */
#ifndef BYTECODE_ANALYSIS_H
#define BYTECODE_ANALYSIS_H

#include "objects.h"

enum { MAX_CONSTANT_COUNT = 200, MAX_LITERAL_FIELD_COUNT = 64, NOT_FOUND = -1, UNREACHABLE_DEPTH = 0xffff };

/* A local is an argument or a variable. Arguments are numbered first. */
enum {
  /* A closure or `arguments` may assign it. */
  LOCAL_IS_SHARED = 1,
  /* It is uninitialized until its declaration runs. */
  LOCAL_HAS_DEAD_ZONE = 2,
};

typedef enum { NO_ACCESS, GET_ACCESS, PUT_ACCESS, SET_ACCESS } AccessKind;

/* An instruction that reads or writes a local or a captured variable. SET_ACCESS leaves the value on the stack. */
typedef struct {
  AccessKind kind;
  bool is_captured;
  bool is_checked;
  int index;
} Access;

typedef struct {
  /* The jumps to here, and the previous instruction if it continues. Saturates. */
  uint8_t edge_count;
  /* From 1, if this defines a field of a literal with a known shape. */
  uint8_t field_number;
  /* From 1, if a jump leads here. */
  uint16_t label_number;
} Position;

typedef struct {
  JSFunctionBytecode *bytecode;
  const uint8_t *bytes;
  const uint16_t *stack_depths;
  Position *positions;
  uint8_t *local_flags;
  bool assigns_arguments;
  int label_count;
  int constant_count;
  JSValue constants[MAX_CONSTANT_COUNT];
} Analysis;

static int get_next_offset(const Analysis *analysis, int offset) {
  return offset + short_opcode_info(analysis->bytes[offset]).size;
}

static Access decode_access(const Analysis *analysis, int offset) {
  static const struct {
    uint8_t first_opcode, variant_count;
  } GROUPS[] = {{OP_get_loc, 1},  {OP_get_arg, 1},  {OP_get_var_ref, 1},  {OP_get_loc8, 1},
                {OP_get_loc0, 4}, {OP_get_arg0, 4}, {OP_get_var_ref0, 4}};
  const uint8_t *pc = analysis->bytes + offset;
  int format = short_opcode_info(*pc).fmt;
  Access access = {.is_captured = format == OP_FMT_var_ref || format == OP_FMT_none_var_ref};
  switch (format) {
    case OP_FMT_loc: case OP_FMT_arg: case OP_FMT_var_ref: access.index = get_u16(pc + 1); break;
    case OP_FMT_loc8: access.index = pc[1]; break;
    case OP_FMT_none_loc: case OP_FMT_none_arg: case OP_FMT_none_var_ref: break;
    default: return access;
  }
  /* Each group has its variants of get, then of put, and then of set. */
  for (int group = 0; group < countof(GROUPS); group++) {
    unsigned distance = *pc - GROUPS[group].first_opcode;
    if (distance >= 3 * GROUPS[group].variant_count) continue;
    access.kind = GET_ACCESS + distance / GROUPS[group].variant_count;
    access.index += distance % GROUPS[group].variant_count;
  }
  if (*pc == OP_get_loc_check || *pc == OP_get_var_ref_check) access.kind = GET_ACCESS, access.is_checked = true;
  if (*pc == OP_put_loc_check || *pc == OP_put_var_ref_check) access.kind = PUT_ACCESS, access.is_checked = true;
  if (format == OP_FMT_loc || format == OP_FMT_loc8 || format == OP_FMT_none_loc) {
    access.index += analysis->bytecode->arg_count;
  }
  return access;
}

/*
 * A declaration such as `const [a] = b` starts with a test of whether undefined is undefined, as if b were a default.
 * Returns the offset of that test's jump, or NOT_FOUND.
 */
static int find_constant_branch(const Analysis *analysis, int offset) {
  const uint8_t *pc = analysis->bytes + offset;
  bool matches = pc[0] == OP_undefined && pc[1] == OP_dup && pc[2] == OP_is_undefined &&
                 (pc[3] == OP_if_true || pc[3] == OP_if_true8);
  return matches ? offset + 3 : NOT_FOUND;
}

/* Returns the destination of a goto or a branch, or NOT_FOUND. */
static int get_jump_offset(const Analysis *analysis, int offset) {
  const uint8_t *pc = analysis->bytes + offset;
  switch (*pc) {
    case OP_goto8: case OP_if_true8: case OP_if_false8: return offset + 1 + get_i8(pc + 1);
    case OP_goto16: return offset + 1 + get_i16(pc + 1);
    case OP_goto: case OP_if_true: case OP_if_false: return offset + 1 + get_i32(pc + 1);
    default: return NOT_FOUND;
  }
}

static bool can_continue(int opcode) {
  switch (opcode) {
    case OP_goto: case OP_goto8: case OP_goto16: case OP_return: case OP_return_undef: case OP_tail_call:
    case OP_tail_call_method: case OP_throw: case OP_throw_error: case OP_ret: return false;
    default: return true;
  }
}

/* Returns the constant that an instruction pushes or implies, without a reference, or JS_UNINITIALIZED. */
static JSValue decode_constant(const Analysis *analysis, int offset) {
  const uint8_t *pc = analysis->bytes + offset;
  switch (*pc) {
    case OP_push_minus1 ... OP_push_7: return JS_NewInt32(context, *pc - OP_push_0);
    case OP_push_i8: return JS_NewInt32(context, get_i8(pc + 1));
    case OP_push_i16: return JS_NewInt32(context, get_i16(pc + 1));
    case OP_push_i32: return JS_NewInt32(context, get_i32(pc + 1));
    case OP_push_const8: return analysis->bytecode->cpool[pc[1]];
    case OP_push_const: return analysis->bytecode->cpool[get_u32(pc + 1)];
    case OP_undefined: case OP_is_undefined: case OP_return_undef: return JS_UNDEFINED;
    case OP_null: case OP_is_null: return JS_NULL;
    case OP_push_false: return JS_FALSE;
    case OP_push_true: return JS_TRUE;
    case OP_catch: return JS_NewCatchOffset(context, offset + 1 + get_i32(pc + 1));
    case OP_push_empty_string: return JS_MKPTR(JS_TAG_STRING, runtime->atom_array[JS_ATOM_empty_string]);
    case OP_push_atom_value: {
      JSAtom atom = get_u32(pc + 1);
      if (__JS_AtomIsTaggedInt(atom)) return JS_UNINITIALIZED;
      JSString *string = runtime->atom_array[atom];
      return JS_MKPTR(string->atom_type == JS_ATOM_TYPE_STRING ? JS_TAG_STRING : JS_TAG_SYMBOL, string);
    }
    default: return JS_UNINITIALIZED;
  }
}

static int find_constant(const Analysis *analysis, JSValue value) {
  int index = analysis->constant_count - 1;
  while (index != NOT_FOUND && analysis->constants[index] != value) index--;
  return index;
}

static int count_popped_entries(const uint8_t *pc) {
  const JSOpCode *info = &short_opcode_info(*pc);
  if (info->fmt == OP_FMT_npopx) return info->n_pop + *pc - OP_call0;
  return info->n_pop + (info->fmt == OP_FMT_npop ? get_u16(pc + 1) : 0);
}

/*
 * Lists the distinct names that the literal at `offset` defines before anything else uses the object, and numbers
 * their instructions. No script can see the object until then, so it may have these fields from the start.
 */
static int list_literal_fields(Analysis *analysis, int offset, JSAtom *names) {
  int object_depth = analysis->stack_depths[offset] + 1;
  int count = 0;
  while ((offset = get_next_offset(analysis, offset)) < analysis->bytecode->byte_code_len) {
    const uint8_t *pc = analysis->bytes + offset;
    int depth = analysis->stack_depths[offset];
    if (depth == UNREACHABLE_DEPTH) break;
    if (*pc == OP_define_field && depth == object_depth + 1) {
      if (count == MAX_LITERAL_FIELD_COUNT || contains_name(names, count, get_u32(pc + 1))) break;
      names[count++] = get_u32(pc + 1);
      analysis->positions[offset].field_number = count;
    } else if (depth - count_popped_entries(pc) < object_depth) {
      break;
    }
  }
  return count;
}

static void add_edge(Analysis *analysis, int offset) {
  if (analysis->positions[offset].edge_count < UINT8_MAX) analysis->positions[offset].edge_count++;
}

static void mark_shared_locals(Analysis *analysis) {
  const JSFunctionBytecode *bytecode = analysis->bytecode;
  for (int index = 0; index < bytecode->cpool_count; index++) {
    if (JS_VALUE_GET_TAG(bytecode->cpool[index]) != JS_TAG_FUNCTION_BYTECODE) continue;
    const JSFunctionBytecode *child = JS_VALUE_GET_PTR(bytecode->cpool[index]);
    for (int number = 0; number < child->closure_var_count; number++) {
      const JSClosureVar *variable = &child->closure_var[number];
      if (!variable->is_local || variable->is_const) continue;
      analysis->local_flags[variable->var_idx + (variable->is_arg ? 0 : bytecode->arg_count)] |= LOCAL_IS_SHARED;
    }
  }
}

/* Returns false if the function must stay bytecode. */
static bool analyze_instruction(Analysis *analysis, int offset) {
  const uint8_t *pc = analysis->bytes + offset;
  int argument_count = analysis->bytecode->arg_count;
  Access access = decode_access(analysis, offset);
  analysis->assigns_arguments |= access.kind > GET_ACCESS && !access.is_captured && access.index < argument_count;
  switch (*pc) {
    case OP_eval: case OP_apply_eval: case OP_put_loc_check_init: case OP_get_loc_checkthis: return false;
    case OP_set_loc_uninitialized: analysis->local_flags[access.index] |= LOCAL_HAS_DEAD_ZONE; break;
    case OP_make_loc_ref: analysis->local_flags[argument_count + get_u16(pc + 5)] |= LOCAL_IS_SHARED; break;
    case OP_make_arg_ref: analysis->local_flags[get_u16(pc + 5)] |= LOCAL_IS_SHARED; break;
    case OP_special_object:
      if (pc[1] == OP_SPECIAL_OBJECT_MAPPED_ARGUMENTS) memset(analysis->local_flags, LOCAL_IS_SHARED, argument_count);
      break;
  }
  JSValue constant = decode_constant(analysis, offset);
  if (!JS_IsUninitialized(constant) && find_constant(analysis, constant) == NOT_FOUND) {
    if (analysis->constant_count == MAX_CONSTANT_COUNT) return false;
    analysis->constants[analysis->constant_count++] = constant;
  }
  int destination = get_jump_offset(analysis, offset);
  if (destination != NOT_FOUND) {
    add_edge(analysis, destination);
    Position *position = &analysis->positions[destination];
    if (position->label_number == 0) position->label_number = ++analysis->label_count;
  }
  return true;
}

/* Returns whether only the previous instruction leads to each offset after `first`, up to `last`. */
static bool is_straight_line(const Analysis *analysis, int first, int last) {
  while (last > first && analysis->positions[last].label_number == 0) last--;
  return last == first;
}

/* Returns false if the function must stay bytecode. */
static bool analyze_function(Analysis *analysis) {
  int length = analysis->bytecode->byte_code_len;
  mark_shared_locals(analysis);
  for (int offset = 0; offset < length; offset = get_next_offset(analysis, offset)) {
    if (!analyze_instruction(analysis, offset)) return false;
  }
  add_edge(analysis, 0);
  for (int offset = 0; offset < length; offset = get_next_offset(analysis, offset)) {
    int branch = find_constant_branch(analysis, offset);
    if (branch != NOT_FOUND && is_straight_line(analysis, offset, branch)) {
      offset = branch;
    } else if (can_continue(analysis->bytes[offset])) {
      add_edge(analysis, get_next_offset(analysis, offset));
    }
  }
  for (int index = 0; index < analysis->bytecode->arg_count; index++) {
    analysis->assigns_arguments |= analysis->local_flags[index] & LOCAL_IS_SHARED;
  }
  return true;
}

#endif
