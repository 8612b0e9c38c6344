/*
 * Loops and destructuring for register code. A `loop` is three stack slots: the iterator, its `next` method and a catch
 * offset. For a plain array they hold the array and a cursor instead, until a script could observe the iterator.
 */
#ifndef ARRAY_ITERATION_H
#define ARRAY_ITERATION_H

#include "arrays.h"
#include "pawl.h"

/* The payload is the next index plus 1, so a cursor differs from JS_UNINITIALIZED. */
enum { CURSOR_TAG = JS_TAG_UNINITIALIZED };

INLINE bool is_cursor(JSValueConst value) { return JS_VALUE_GET_TAG(value) == CURSOR_TAG; }

static no_inline void materialize_iterator(JSValue *loop) {
  JSValue iterator = js_create_array_iterator(context, loop[0], 0, NULL, JS_ITERATOR_KIND_VALUE);
  if (JS_IsException(iterator)) PAWL_ABORT("out of memory");
  JS_VALUE_GET_OBJ(iterator)->u.array_iterator_data->idx = JS_VALUE_GET_INT(loop[1]) - 1;
  replace_value(&loop[0], iterator);
  loop[1] = retain_value(array_iterator_next);
}

/* Makes a stack valid for QuickJS's interpreter. */
static void materialize_iterators(JSValue *stack, JSValue *stack_top) {
  for (; stack + 1 < stack_top; stack++) {
    if (is_cursor(stack[1]) && stack[1] != JS_UNINITIALIZED) materialize_iterator(stack);
  }
}

/* Takes the iterable from loop[0]. Returns false if it throws. */
INLINE bool start_loop(JSValue *loop) {
  loop[2] = JS_NewCatchOffset(context, 0);
  loop[1] = JS_MKVAL(CURSOR_TAG, 1);
  return is_plain_array(loop[0]) || js_for_of_start(context, loop + 1, false) == 0;
}

INLINE bool try_advance_cursor(JSValue *loop, JSValue *element) {
  JSValue cursor = loop[1];
  if (!is_cursor(cursor)) return false;
  JSObject *array = JS_VALUE_GET_OBJ(loop[0]);
  uint32_t index = JS_VALUE_GET_INT(cursor) - 1;
  if (index >= array->u.array.count) return false;
  loop[1] = cursor + 1;
  *element = retain_value(array->u.array.u.values[index]);
  return true;
}

/* Returns the next element, an exception, or JS_UNINITIALIZED at the end. */
static no_inline JSValue advance_loop(JSValue *loop) {
  if (is_cursor(loop[1]) && !has_no_holes(JS_VALUE_GET_OBJ(loop[0]))) materialize_iterator(loop);
  JSValue result = JS_UNINITIALIZED;
  if (!is_cursor(loop[1]) && !JS_IsUndefined(loop[0])) {
    BOOL is_done;
    JSValue element = JS_IteratorNext(context, loop[0], loop[1], 0, NULL, &is_done);
    if (JS_IsException(element)) {
      result = element;
    } else if (!is_done) {
      return element;
    }
  }
  replace_value(&loop[0], JS_UNDEFINED);
  replace_value(&loop[1], JS_UNDEFINED);
  return result;
}

static no_inline bool close_iterator(JSValue *loop) {
  if (is_cursor(loop[1])) materialize_iterator(loop);
  release_value(loop[1]);
  bool has_thrown = !JS_IsUndefined(loop[0]) && JS_IteratorClose(context, loop[0], false);
  release_value(loop[0]);
  return !has_thrown;
}

/* Releases the slots. Returns false if it throws. A `return` method may have been added during the loop. */
INLINE bool close_loop(JSValue *loop) {
  if (!is_cursor(loop[1]) || !are_array_protocols_intact) return close_iterator(loop);
  release_value(loop[0]);
  return true;
}

#endif
