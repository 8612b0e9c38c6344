/* The common cases of arrays whose elements are dense. Include quickjs.c first. */
#ifndef ARRAYS_H
#define ARRAYS_H

#include "objects.h"
#include "protocols.h"

enum { MIN_ARRAY_CAPACITY = 4, MAX_RESERVED_CAPACITY = 1024 };

/* Returns whether `value` is a fast array with the usual prototype, a writable length and no other properties. */
INLINE bool has_array_shape(JSValueConst value) {
  if (!JS_IsObject(value)) return false;
  JSObject *array = JS_VALUE_GET_OBJ(value);
  return array->shape == context->array_shape && array->class_id == JS_CLASS_ARRAY && array->fast_array;
}

/* Returns whether iterating, copying or extending `value` would run only built-in methods. */
INLINE bool is_plain_array(JSValueConst value) { return has_array_shape(value) && are_array_protocols_intact; }

/* The length of a fast array can exceed its count, and then it ends with holes. */
INLINE bool has_no_holes(const JSObject *array) {
  return array->prop[0].u.value == JS_NewInt32(context, array->u.array.count);
}

INLINE void set_element_count(JSObject *array, uint32_t count) {
  array->u.array.count = count;
  array->prop[0].u.value = JS_NewInt32(context, count);
}

/* An array that is not fast has a count of zero. */
INLINE bool try_get_element(JSValueConst value, int64_t index, JSValue *result) {
  if (!has_class(value, JS_CLASS_ARRAY)) return false;
  JSObject *array = JS_VALUE_GET_OBJ(value);
  if ((uint64_t)index >= array->u.array.count) return false;
  *result = retain_value(array->u.array.u.values[index]);
  return true;
}

INLINE bool try_get_length(JSValueConst value, uint32_t *length) {
  if (!has_class(value, JS_CLASS_ARRAY)) return false;
  JSValue property = JS_VALUE_GET_OBJ(value)->prop[0].u.value;
  if (JS_VALUE_GET_TAG(property) != JS_TAG_INT) return false;
  *length = JS_VALUE_GET_INT(property);
  return true;
}

/* Defines the element after the last one, and takes it over. */
INLINE bool try_append(JSValueConst value, int64_t index, JSValue element) {
  if (!has_array_shape(value)) return false;
  JSObject *array = JS_VALUE_GET_OBJ(value);
  uint32_t count = array->u.array.count;
  if (index != count || !array->extensible) return false;
  if (count == array->u.array.u1.size && expand_fast_array(context, array, max_int(count + 1, MIN_ARRAY_CAPACITY))) {
    return false;
  }
  array->u.array.u.values[count] = element;
  if (has_no_holes(array)) array->prop[0].u.value = JS_NewInt32(context, count + 1);
  array->u.array.count = count + 1;
  return true;
}

static bool try_push(JSValueConst value, JSValueConst element, JSValue *result) {
  JSObject *array = JS_VALUE_GET_OBJ(value);
  if (!is_plain_array(value) || !has_no_holes(array) || !try_append(value, array->u.array.count, element)) return false;
  retain_value(element);
  *result = array->prop[0].u.value;
  return true;
}

/* Returns an empty array, or throws and returns null. */
INLINE JSObject *allocate_array(uint32_t capacity) {
  JSObject *array = allocate_object(context->array_shape, context->array_shape->prop_size, JS_CLASS_ARRAY);
  if (array == NULL) return NULL;
  JSValue *elements = capacity == 0 ? NULL : allocate_block(capacity * sizeof(JSValue));
  array->u.array.u1.size = capacity;
  array->u.array.u.values = elements;
  set_element_count(array, 0);
  if (likely(elements != NULL || capacity == 0)) return array;
  release_value(wrap_object(array));
  return throw_out_of_memory();
}

/* Takes over the `elements`. */
static JSValue move_to_array(int count, JSValue *elements) {
  JSObject *array = allocate_array(count);
  if (array == NULL) {
    release_values(elements, elements + count);
    return JS_EXCEPTION;
  }
  JSValue *target = array->u.array.u.values;
  for (int index = 0; index < count; index++) target[index] = elements[index];
  set_element_count(array, count);
  return wrap_object(array);
}

static JSValue copy_to_array(int count, JSValueConst *elements) {
  for (int index = 0; index < count; index++) retain_value(elements[index]);
  return move_to_array(count, elements);
}

static bool try_create_species(JSValueConst source, JSValueConst length, JSValue *result) {
  if (!is_plain_array(source) || JS_VALUE_GET_TAG(length) != JS_TAG_INT || JS_VALUE_GET_INT(length) < 0) return false;
  JSObject *array = allocate_array(min_int(JS_VALUE_GET_INT(length), MAX_RESERVED_CAPACITY));
  if (array != NULL) array->prop[0].u.value = length;
  *result = array == NULL ? JS_EXCEPTION : wrap_object(array);
  return true;
}

/* The stack ends with the target, the next index in it, and the source. */
static bool try_spread(JSValue *stack_top) {
  if (!has_array_shape(stack_top[-3]) || !is_plain_array(stack_top[-1])) return false;
  JSObject *target = JS_VALUE_GET_OBJ(stack_top[-3]);
  JSObject *source = JS_VALUE_GET_OBJ(stack_top[-1]);
  uint32_t start = target->u.array.count;
  uint32_t count = source->u.array.count;
  if (stack_top[-2] != JS_NewInt32(context, start) || !has_no_holes(target) || !has_no_holes(source)) return false;
  if (start + count > target->u.array.u1.size && expand_fast_array(context, target, start + count + 1)) return false;
  JSValue *to = target->u.array.u.values + start;
  JSValue *from = source->u.array.u.values;
  for (uint32_t index = 0; index < count; index++) to[index] = retain_value(from[index]);
  set_element_count(target, start + count);
  stack_top[-2] = JS_NewInt32(context, start + count);
  return true;
}

#endif
