/* Runs register code. Include quickjs.c first. */
#ifndef REGISTER_INTERPRETER_H
#define REGISTER_INTERPRETER_H

#include "array_iteration.h"
#include "register_code.h"

#define TARGET (*get_slot(frame, ip->target))
#define LEFT (*get_slot(frame, ip->left))
#define RIGHT (*get_slot(frame, ip->right))

/* Precedes whatever can throw or run a script's code. */
#define SAVE_POSITION() (frame->header.cur_pc = (const uint8_t *)ip)

/* Returns a reference that the caller owns. */
INLINE JSValue take_operand(const Instruction *ip, JSValue value, int ownership_flag) {
  return ip->flags & ownership_flag ? value : retain_value(value);
}

INLINE void release_operand(const Instruction *ip, JSValue value, int ownership_flag) {
  if (ip->flags & ownership_flag) release_value(value);
}

INLINE const Instruction *add_distance(const Instruction *ip, uint16_t distance_bytes) {
  return (const Instruction *)((const char *)ip + (int16_t)distance_bytes);
}

INLINE JSObject *get_closure(const Frame *frame) { return JS_VALUE_GET_OBJ(frame->header.cur_func); }

#define MAP_OPERATOR(name, bytecode_opcode) [R_##name] = OP_##bytecode_opcode,
#define MAP_TEST(name, bytecode_opcode) [R_##name] = OP_##bytecode_opcode, [R_JUMP_IF_##name] = OP_##bytecode_opcode,

/* Applies an operator or a comparison to operands of any types. */
static no_inline JSValue evaluate_operator(Frame *frame, const Instruction *ip) {
  static const uint8_t BYTECODE_OPCODES[] = {FOR_EACH_BINARY_OPERATOR(MAP_OPERATOR)
                                             FOR_EACH_UNARY_OPERATOR(MAP_OPERATOR) FOR_EACH_COMPARISON(MAP_TEST)};
  SAVE_POSITION();
  int opcode = BYTECODE_OPCODES[ip->opcode];
  JSValue operands[2] = {take_operand(ip, LEFT, OWNS_LEFT)};
  if (ip->opcode >= R_NEGATE && ip->opcode <= R_COMPLEMENT) {
    int status =
        opcode == OP_not ? js_not_slow(context, operands + 1) : js_unary_arith_slow(context, operands + 1, opcode);
    return status == 0 ? operands[0] : JS_EXCEPTION;
  }
  operands[1] = take_operand(ip, RIGHT, OWNS_RIGHT);
  JSValue *top = operands + 2;
  int status;
  switch (opcode) {
    case OP_add:
      if (JS_IsString(operands[0]) && JS_IsString(operands[1])) {
        return JS_ConcatString(context, operands[0], operands[1]);
      }
      status = js_add_slow(context, top);
      break;
    case OP_and: case OP_or: case OP_xor: case OP_shl: case OP_sar:
      status = js_binary_logic_slow(context, top, opcode); break;
    case OP_shr: status = js_shr_slow(context, top); break;
    case OP_lt: case OP_lte: case OP_gt: case OP_gte: status = js_relational_slow(context, top, opcode); break;
    case OP_eq: case OP_neq: status = js_eq_slow(context, top, opcode == OP_neq); break;
    case OP_in: status = js_operator_in(context, top); break;
    case OP_instanceof: status = js_operator_instanceof(context, top); break;
    default: status = js_binary_arith_slow(context, top, opcode);
  }
  if (status == 0) return operands[0];
  release_values(operands, top);
  return JS_EXCEPTION;
}

/* Stores the result of evaluate_operator. Returns false if it throws. */
static no_inline bool run_operator(Frame *frame, const Instruction *ip) {
  JSValue left = LEFT;
  bool replaces_left = ip->target == ip->left && !(ip->flags & OWNS_LEFT);
  if (replaces_left && ip->opcode == R_ADD && JS_VALUE_GET_TAG(left) == JS_TAG_STRING && ip->right != ip->left &&
      JS_ConcatStringInPlace(context, JS_VALUE_GET_STRING(left), RIGHT)) {
    release_operand(ip, RIGHT, OWNS_RIGHT);
    return true;
  }
  JSValue result = evaluate_operator(frame, ip);
  if (JS_IsException(result)) return false;
  if (replaces_left) release_value(LEFT);
  TARGET = result;
  return true;
}

/* Takes a power that is a 32-bit integer, which pow gives exactly too. */
INLINE bool try_raise_integer(JSValueConst base, JSValueConst exponent, JSValue *result) {
  if (JS_VALUE_GET_TAG(base) != JS_TAG_INT || exponent > JS_NewInt32(context, 31)) return false;
  int64_t power = 1;
  for (int count = JS_VALUE_GET_INT(exponent); count > 0; count--) {
    power *= JS_VALUE_GET_INT(base);
    if (power != (int32_t)power) return false;
  }
  *result = JS_NewInt32(context, power);
  return true;
}

static no_inline bool compare_strictly(JSValueConst left, JSValueConst right) {
  if (JS_VALUE_GET_TAG(left) == JS_TAG_STRING && JS_VALUE_GET_TAG(right) == JS_TAG_STRING) {
    return are_strings_equal(JS_VALUE_GET_STRING(left), JS_VALUE_GET_STRING(right));
  }
  return js_strict_eq(context, left, right);
}

INLINE bool equals_only_itself(JSValueConst value) {
  return JS_IsBool(value) || JS_IsNull(value) || JS_IsUndefined(value) || JS_IsObject(value);
}

INLINE bool test_strictly_equal(Frame *frame, const Instruction *ip) {
  JSValue left = LEFT;
  JSValue right = RIGHT;
  if (JS_VALUE_IS_BOTH_INT(left, right)) return left == right;
  bool is_equal = left == right ? left != JS_NAN : !equals_only_itself(right) && compare_strictly(left, right);
  release_operand(ip, left, OWNS_LEFT);
  release_operand(ip, right, OWNS_RIGHT);
  return is_equal;
}

INLINE bool test_nullish(Frame *frame, const Instruction *ip) {
  JSValue value = LEFT;
  release_operand(ip, value, OWNS_LEFT);
  return JS_IsUndefined(value) || JS_IsNull(value);
}

INLINE bool test_truthy(Frame *frame, const Instruction *ip) {
  JSValue value = LEFT;
  if ((uint32_t)JS_VALUE_GET_TAG(value) <= JS_TAG_UNDEFINED) return JS_VALUE_GET_INT(value) != 0;
  bool result = is_truthy(value);
  release_operand(ip, value, OWNS_LEFT);
  return result;
}

static no_inline JSValue get_field_slowly(Frame *frame, const Instruction *ip, JSAtom name) {
  SAVE_POSITION();
  JSValue object = LEFT;
  JSValue *method = find_inherited_field(object, name);
  JSValue result = method != NULL ? retain_value(*method) : JS_GetProperty(context, object, name);
  release_operand(ip, object, OWNS_LEFT);
  return result;
}

static no_inline JSValue get_element_slowly(Frame *frame, const Instruction *ip) {
  SAVE_POSITION();
  JSValue object = LEFT;
  JSValue result = JS_GetPropertyValue(context, object, take_operand(ip, RIGHT, OWNS_RIGHT));
  release_operand(ip, object, OWNS_LEFT);
  return result;
}

static no_inline JSValue convert_key(Frame *frame, const Instruction *ip) {
  JSValue value = LEFT;
  int tag = JS_VALUE_GET_TAG(value);
  if (tag == JS_TAG_INT || tag == JS_TAG_STRING) return take_operand(ip, value, OWNS_LEFT);
  SAVE_POSITION();
  JSValue result = JS_ToPropertyKey(context, value);
  release_operand(ip, value, OWNS_LEFT);
  return result;
}

/* The put_ functions return false if they throw. */
static no_inline bool put_field(Frame *frame, const Instruction *ip) {
  JSValue object = LEFT;
  JSValue value = take_operand(ip, RIGHT, OWNS_RIGHT);
  JSValue *field = NULL;
  if (has_class(object, JS_CLASS_OBJECT)) {
    note_property_change(JS_VALUE_GET_OBJ(object), ip->target);
    field = find_field(JS_VALUE_GET_OBJ(object), ip->target, JS_PROP_TMASK | JS_PROP_WRITABLE, JS_PROP_WRITABLE);
  }
  int status = 0;
  if (field != NULL) {
    replace_value(field, value);
  } else {
    SAVE_POSITION();
    status = JS_SetPropertyInternal(context, object, ip->target, value, object, JS_PROP_THROW_STRICT);
  }
  release_operand(ip, object, OWNS_LEFT);
  return status >= 0;
}

static no_inline bool put_element(Frame *frame, const Instruction *ip) {
  SAVE_POSITION();
  JSValue object = LEFT;
  JSValue key = take_operand(ip, RIGHT, OWNS_RIGHT);
  int status = JS_SetPropertyValue(context, object, key, take_operand(ip, TARGET, OWNS_TARGET), JS_PROP_THROW_STRICT);
  release_operand(ip, object, OWNS_LEFT);
  return status >= 0;
}

static no_inline JSValue get_global(JSAtom name) {
  if (JS_VALUE_GET_OBJ(context->global_var_obj)->shape->prop_count == 0) {
    JSValue *field = find_data_field(JS_VALUE_GET_OBJ(context->global_obj), name);
    if (field != NULL) return retain_value(*field);
  }
  return JS_GetGlobalVar(context, name, true);
}

static no_inline JSValue create_literal(JSShape *shape) {
  JSObject *object = allocate_plain_object(shape);
  if (object == NULL) return JS_EXCEPTION;
  JSProperty *properties = object->prop;
  for (int index = 0, count = shape->prop_count; index < count; index++) properties[index].u.value = JS_UNDEFINED;
  return wrap_object(object);
}

static no_inline JSValue create_closure(Frame *frame, int constant_index) {
  JSObject *parent = get_closure(frame);
  JSValue bytecode = retain_value(parent->u.func.function_bytecode->cpool[constant_index]);
  return js_closure(context, bytecode, parent->u.func.var_refs, &frame->header);
}

/* `operands` are a function, a receiver and an array of arguments, which it releases. */
static no_inline JSValue apply_function(JSValue *operands, int mode) {
  JSValue result = js_function_apply(context, operands[0], 2, operands + 1, mode);
  release_values(operands, operands + 3);
  return result;
}

/* Gives the frame the bytecode's stack and position at `ip`, and returns the flags for interpret_bytecode. */
static no_inline int prepare_deoptimization(Frame *frame, const Instruction *ip, bool is_throwing) {
  JSFunctionBytecode *bytecode = get_closure(frame)->u.func.function_bytecode;
  const StackMap *map = find_stack_map(bytecode->register_code, ip);
  JSValue *stack = get_slot(frame, bytecode->register_code->stack_slot);
  for (int index = 0; index < map->depth; index++) {
    JSValue *source = get_slot(frame, map->sources[index]);
    if (source != &stack[index]) stack[index] = retain_value(*source);
  }
  materialize_iterators(stack, stack + map->depth);
  frame->header.cur_sp = stack + map->depth;
  frame->header.cur_pc = bytecode->byte_code_buf + map->bytecode_offset;
  return is_throwing ? CALL_FLAG_RESUME | CALL_FLAG_THROW : CALL_FLAG_RESUME;
}

/* `integer_result` is an int64_t expression, which applies to two integers that meet `condition`. */
#define ARITHMETIC_CASE(name, condition, integer_result, float_result)  \
  case R_##name: {                                                      \
    JSValue left = LEFT, right = RIGHT;                                 \
    if (JS_VALUE_IS_BOTH_INT(left, right)) {                            \
      int64_t a = JS_VALUE_GET_INT(left), b = JS_VALUE_GET_INT(right);  \
      if ((condition) && (integer_result) == (int32_t)(integer_result)) { \
        TARGET = JS_NewInt32(context, integer_result);                  \
        break;                                                          \
      }                                                                 \
    }                                                                   \
    double a, b;                                                        \
    if (!try_get_number(left, &a) || !try_get_number(right, &b)) goto run_slowly; \
    TARGET = float_result;                                              \
    break;                                                              \
  }

/* `result` is a value, for the integers a and b that meet `condition`. */
#define INTEGER_CASE(name, right_operand, condition, result)          \
  case R_##name: {                                                    \
    JSValue left = LEFT, right = right_operand;                       \
    int32_t a = JS_VALUE_GET_INT(left), b = JS_VALUE_GET_INT(right);  \
    if (!JS_VALUE_IS_BOTH_INT(left, right) || !(condition)) goto run_slowly; \
    TARGET = result;                                                  \
    break;                                                            \
  }

/* `statement` sets the variable `holds`. */
#define TEST_CASES(name, statement)                                        \
  case R_##name: {                                                         \
    bool holds;                                                            \
    statement;                                                             \
    TARGET = JS_MKVAL(JS_TAG_BOOL, holds ^ (ip->flags >> NEGATION_SHIFT)); \
    break;                                                                 \
  }                                                                        \
  case R_JUMP_IF_##name: {                                                 \
    bool holds;                                                            \
    statement;                                                             \
    if (holds == ip->flags >> NEGATION_SHIFT) break;                       \
    ip = add_distance(ip, ip->target);                                     \
    continue;                                                              \
  }

#define COMPARE(operator)                                                    \
  JSValue left = LEFT, right = RIGHT;                                        \
  double a, b;                                                               \
  if (JS_VALUE_IS_BOTH_INT(left, right)) {                                   \
    holds = JS_VALUE_GET_INT(left) operator JS_VALUE_GET_INT(right);         \
  } else if (try_get_number(left, &a) && try_get_number(right, &b)) {        \
    holds = a operator b;                                                    \
  } else {                                                                   \
    if (JS_IsException(result = evaluate_operator(frame, ip))) goto throw;   \
    holds = result == JS_TRUE;                                               \
  }

static no_inline JSValue run_register_code(JSValueConst function, JSValueConst receiver, JSValueConst new_target,
                                           int count, JSValue *arguments) {
  JSFunctionBytecode *bytecode = JS_VALUE_GET_OBJ(function)->u.func.function_bytecode;
  const RegisterCode *code = bytecode->register_code;
  Frame *frame = alloca(code->frame_size);
  JSValue *slot = frame->slots;
  JSValue *constants = get_slot(frame, code->constants_slot);
  for (int index = 0; slot < constants; index++) *slot++ = index < count ? arguments[index] : JS_UNDEFINED;
  if (code->owns_arguments) {
    for (JSValue *argument = frame->slots; argument < constants; argument++) retain_value(*argument);
  }
  const JSValue *initial_value = code->initial_values;
  for (JSValue *stack = get_slot(frame, code->stack_slot); slot < stack;) *slot++ = *initial_value++;
  frame->header.prev_frame = runtime->current_stack_frame;
  frame->header.cur_func = function;
  frame->header.arg_buf = frame->slots;
  frame->header.var_buf = get_slot(frame, code->variables_slot);
  frame->header.js_mode = bytecode->js_mode;
  init_list_head(&frame->header.var_ref_list);
  runtime->current_stack_frame = &frame->header;

  JSValue result;
  int resume_flags;
  for (const Instruction *ip = (const Instruction *)initial_value;;) {
    switch (ip->opcode) {
      ARITHMETIC_CASE(ADD, true, a + b, __JS_NewFloat64(context, a + b))
      ARITHMETIC_CASE(SUBTRACT, true, a - b, __JS_NewFloat64(context, a - b))
      /* A product of zero and a negative integer is -0. */
      ARITHMETIC_CASE(MULTIPLY, a * b != 0 || (a | b) >= 0, a * b, __JS_NewFloat64(context, a * b))
      ARITHMETIC_CASE(DIVIDE, false, 0, JS_NewFloat64(context, a / b))
      INTEGER_CASE(REMAINDER, RIGHT, a >= 0 && b > 0, JS_NewInt32(context, a % b))
      INTEGER_CASE(AND, RIGHT, true, JS_NewInt32(context, a & b))
      INTEGER_CASE(OR, RIGHT, true, JS_NewInt32(context, a | b))
      INTEGER_CASE(XOR, RIGHT, true, JS_NewInt32(context, a ^ b))
      INTEGER_CASE(SHIFT_LEFT, RIGHT, true, JS_NewInt32(context, (uint32_t)a << (b & 31)))
      INTEGER_CASE(SHIFT_RIGHT, RIGHT, true, JS_NewInt32(context, a >> (b & 31)))
      INTEGER_CASE(SHIFT_UNSIGNED, RIGHT, true, JS_NewUint32(context, (uint32_t)a >> (b & 31)))
      INTEGER_CASE(INCREMENT, left, a != INT32_MAX, JS_NewInt32(context, a + 1))
      INTEGER_CASE(DECREMENT, left, a != INT32_MIN, JS_NewInt32(context, a - 1))
      INTEGER_CASE(COMPLEMENT, left, true, JS_NewInt32(context, ~a))
      case R_NEGATE: {
        double number;
        if (!try_get_number(LEFT, &number)) goto run_slowly;
        TARGET = JS_NewFloat64(context, -number);
        break;
      }
      case R_POWER:
        if (!try_raise_integer(LEFT, RIGHT, &TARGET)) goto run_slowly;
        break;
      case R_PLUS: case R_EQUAL: case R_NOT_EQUAL: case R_IN: case R_INSTANCE_OF:
      run_slowly:
        if (!run_operator(frame, ip)) goto throw;
        break;
      TEST_CASES(LESS, COMPARE(<))
      TEST_CASES(LESS_OR_EQUAL, COMPARE(<=))
      TEST_CASES(GREATER, COMPARE(>))
      TEST_CASES(GREATER_OR_EQUAL, COMPARE(>=))
      TEST_CASES(STRICTLY_EQUAL, holds = test_strictly_equal(frame, ip))
      TEST_CASES(NULLISH, holds = test_nullish(frame, ip))
      TEST_CASES(TRUTHY, holds = test_truthy(frame, ip))
      case R_JUMP: ip = add_distance(ip, ip->target); continue;
      case R_COPY: TARGET = retain_value(LEFT); break;
      case R_STORE: replace_value(&TARGET, take_operand(ip, LEFT, OWNS_LEFT)); break;
      case R_CLEAR: replace_value(&TARGET, JS_UNINITIALIZED); break;
      case R_RELEASE: release_value(LEFT); break;
      case R_SWAP:
        result = LEFT;
        LEFT = RIGHT;
        RIGHT = result;
        break;
      case R_THIS: TARGET = retain_value(receiver); break;
      case R_TYPE_OF:
        result = JS_AtomToString(context, js_operator_typeof(context, LEFT));
        release_operand(ip, LEFT, OWNS_LEFT);
        TARGET = result;
        break;
      case R_TO_KEY:
        result = convert_key(frame, ip);
        goto store_result;
      case R_GET_CAPTURED:
        result = *get_closure(frame)->u.func.var_refs[ip->right]->pvalue;
        if (JS_IsUninitialized(result)) goto deoptimize;
        TARGET = retain_value(result);
        break;
      case R_PUT_CAPTURED: {
        JSValue *variable = get_closure(frame)->u.func.var_refs[ip->right]->pvalue;
        if (JS_IsUninitialized(*variable)) goto deoptimize;
        replace_value(variable, take_operand(ip, LEFT, OWNS_LEFT));
        break;
      }
      case R_GET_GLOBAL:
        SAVE_POSITION();
        result = get_global(ip->right);
        goto store_result;
      case R_GET_FIELD: {
        JSValue object = LEFT;
        JSValue *field = JS_IsObject(object) ? find_data_field(JS_VALUE_GET_OBJ(object), ip->right) : NULL;
        if (field == NULL) {
          result = get_field_slowly(frame, ip, ip->right);
          goto store_result;
        }
        TARGET = retain_value(*field);
        release_operand(ip, object, OWNS_LEFT);
        break;
      }
      case R_GET_LENGTH: {
        JSValue object = LEFT;
        if (!has_class(object, JS_CLASS_ARRAY)) {
          result = get_field_slowly(frame, ip, JS_ATOM_length);
          goto store_result;
        }
        TARGET = JS_VALUE_GET_OBJ(object)->prop[0].u.value;
        release_operand(ip, object, OWNS_LEFT);
        break;
      }
      case R_GET_ELEMENT: {
        /* A key that is not an integer from 0 exceeds every count. */
        JSValue object = LEFT;
        if (!try_get_element(object, RIGHT, &TARGET)) {
          result = get_element_slowly(frame, ip);
          goto store_result;
        }
        release_operand(ip, object, OWNS_LEFT);
        break;
      }
      case R_PUT_FIELD:
        if (!put_field(frame, ip)) goto throw;
        break;
      case R_PUT_ELEMENT:
        if (!put_element(frame, ip)) goto throw;
        break;
      case R_NEW_OBJECT:
        SAVE_POSITION();
        result = create_literal(ip->shape);
        goto store_result;
      case R_INITIALIZE_FIELD:
        JS_VALUE_GET_OBJ(LEFT)->prop[ip->target].u.value = take_operand(ip, RIGHT, OWNS_RIGHT);
        break;
      case R_NEW_ARRAY:
        SAVE_POSITION();
        result = move_to_array(ip->right, &LEFT);
        goto store_result;
      case R_NEW_CLOSURE:
        SAVE_POSITION();
        result = create_closure(frame, ip->right);
        goto store_result;
      case R_SPREAD:
        SAVE_POSITION();
        if (js_append_enumerate(context, &LEFT + 1)) goto throw;
        release_value(LEFT);
        break;
      case R_APPLY:
        SAVE_POSITION();
        result = apply_function(&LEFT, ip->right);
        goto store_result;
      case R_CALL:
        SAVE_POSITION();
        slot = &LEFT;
        result = call_function(*slot, JS_UNDEFINED, JS_UNDEFINED, ip->flags, slot + 1, 0);
        goto release_arguments;
      case R_CALL_METHOD:
        SAVE_POSITION();
        slot = &LEFT;
        result = call_function(*slot, RIGHT, JS_UNDEFINED, ip->flags, slot + 1, 0);
        if (&RIGHT == slot - 1) slot--;
        goto release_arguments;
      case R_CONSTRUCT:
        SAVE_POSITION();
        slot = &LEFT - 1;
        result = JS_CallConstructorInternal(context, slot[0], slot[1], ip->flags, slot + 2, 0);
      release_arguments:
        release_values(slot, &LEFT + 1 + ip->flags);
      store_result:
        if (JS_IsException(result)) goto throw;
        TARGET = result;
        break;
      case R_RETURN:
        result = take_operand(ip, LEFT, OWNS_LEFT);
        if (!list_empty(&frame->header.var_ref_list)) close_var_refs(runtime, &frame->header);
        release_values(frame->header.var_buf, &RIGHT);
        runtime->current_stack_frame = frame->header.prev_frame;
        goto finish;
      case R_START_LOOP:
        SAVE_POSITION();
        TARGET = take_operand(ip, LEFT, OWNS_LEFT);
        if (!start_loop(&TARGET)) goto throw;
        break;
      case R_ADVANCE_LOOP:
        if (!try_advance_cursor(&LEFT, &result)) {
          SAVE_POSITION();
          result = advance_loop(&LEFT);
          if (JS_IsException(result)) goto throw;
          if (JS_IsUninitialized(result)) {
            TARGET = JS_UNDEFINED;
            break;
          }
        }
        TARGET = result;
        ip = add_distance(ip, ip->right);
        continue;
      case R_CLOSE_LOOP:
        SAVE_POSITION();
        if (!close_loop(&LEFT)) goto throw;
        break;
      case R_CLOSE_VARIABLE: close_lexical_var(context, &frame->header, ip->right); break;
      case R_CHECK_INITIALIZED:
        if (JS_IsUninitialized(LEFT)) goto deoptimize;
        break;
      case R_CHECK_OBJECT:
        if (!JS_IsObject(LEFT)) goto deoptimize;
        break;
      case R_STEP:
        frame->header.cur_sp = &LEFT;
        frame->header.cur_pc = (const uint8_t *)++ip;
        resume_flags = CALL_FLAG_RESUME;
        goto resume_bytecode;
      case R_DEOPTIMIZE:
      deoptimize:
        resume_flags = prepare_deoptimization(frame, ip, false);
        goto resume_bytecode;
      throw:
        resume_flags = prepare_deoptimization(frame, ip, true);
      resume_bytecode:
        /* It returns JS_UNINITIALIZED after a step. Otherwise it has ended the call, and released the variables. */
        result =
            interpret_bytecode(context, frame->header.cur_func, receiver, new_target, count, arguments, resume_flags);
        if (!JS_IsUninitialized(result)) goto finish;
        break;
      default: __builtin_unreachable();
    }
    ip++;
  }
finish:
  if (code->owns_arguments) release_values(frame->slots, get_slot(frame, code->constants_slot));
  return result;
}

/* Replaces JS_CallInternal. */
INLINE JSValue call_function(JSValueConst function, JSValueConst receiver, JSValueConst new_target, int count,
                             JSValue *arguments, int flags) {
  if (JS_IsObject(function)) {
    JSObject *object = JS_VALUE_GET_OBJ(function);
    if (object->class_id == JS_CLASS_BYTECODE_FUNCTION && object->u.func.function_bytecode->register_code != NULL) {
      return run_register_code(function, receiver, new_target, count, arguments);
    }
    if (object->class_id == JS_CLASS_C_FUNCTION) {
      double number;
      if (object->u.cfunc.cproto == JS_CFUNC_f_f && count > 0 && try_get_number(arguments[0], &number)) {
        return JS_NewFloat64(context, object->u.cfunc.c_function.f_f(number));
      }
      return js_call_c_function(context, function, receiver, count, arguments, flags);
    }
  }
  return interpret_bytecode(context, function, receiver, new_target, count, arguments, flags);
}

#undef TARGET
#undef LEFT
#undef RIGHT

#endif
