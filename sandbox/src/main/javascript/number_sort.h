/* Sorts numbers without calling a comparator that only subtracts its arguments. Include quickjs.c first. */
#ifndef NUMBER_SORT_H
#define NUMBER_SORT_H

#include "arrays.h"
#include "register_code.h"

enum { MAX_INSERTION_SORT_COUNT = 12 };

/* Returns 1 for (a, b) => a - b, -1 for (a, b) => b - a, and otherwise 0. */
static int get_sort_direction(JSValueConst comparator) {
  if (!has_class(comparator, JS_CLASS_BYTECODE_FUNCTION)) return 0;
  const JSFunctionBytecode *bytecode = JS_VALUE_GET_OBJ(comparator)->u.func.function_bytecode;
  if (bytecode->register_code == NULL || bytecode->arg_count != 2) return 0;
  const Instruction *first = bytecode->register_code->instructions;
  if (first->opcode != R_SUBTRACT || first[1].opcode != R_RETURN || first[1].left != first->target) return 0;
  Slot a = offsetof(Frame, slots), b = a + sizeof(JSValue);
  return (first->left == a && first->right == b) - (first->left == b && first->right == a);
}

/* Is stable, as 0 and -0 would show. `buffer` has room for half of the keys. */
static void merge_sort(double *keys, uint32_t count, double *buffer) {
  if (count <= MAX_INSERTION_SORT_COUNT) {
    for (double *next = keys + 1; next < keys + count; next++) {
      double key = *next, *hole = next;
      for (; hole > keys && hole[-1] > key; hole--) *hole = hole[-1];
      *hole = key;
    }
    return;
  }
  double *right = keys + count / 2, *right_end = keys + count;
  merge_sort(keys, count / 2, buffer);
  merge_sort(right, right_end - right, buffer);
  memcpy(buffer, keys, count / 2 * sizeof(double));
  for (double *left = buffer, *left_end = buffer + count / 2; left < left_end;) {
    *keys++ = right < right_end && *right < *left ? *right++ : *left++;
  }
}

/* Without NaN the comparator is consistent, so every stable sort gives the same order. */
static bool try_sort_numbers(JSValueConst value, JSValueConst comparator) {
  int direction = get_sort_direction(comparator);
  if (direction == 0 || !has_array_shape(value) || !has_no_holes(JS_VALUE_GET_OBJ(value))) return false;
  JSValue *elements = JS_VALUE_GET_OBJ(value)->u.array.u.values;
  uint32_t count = JS_VALUE_GET_OBJ(value)->u.array.count;
  double *keys = allocate_block((count + count / 2) * sizeof(double));
  bool can_sort = keys != NULL;
  for (uint32_t index = 0; can_sort && index < count; index++) {
    double number;
    can_sort = try_get_number(elements[index], &number) && !isnan(number);
    keys[index] = number * direction;
  }
  if (can_sort) {
    merge_sort(keys, count, keys + count);
    for (uint32_t index = 0; index < count; index++) elements[index] = JS_NewFloat64(context, keys[index] * direction);
  }
  free_block(keys);
  return can_sort;
}

#endif
