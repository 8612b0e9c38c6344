/* The common cases of RegExp objects and their results. Include quickjs.c first. */
#ifndef REGEXPS_H
#define REGEXPS_H

#include "protocols.h"

/* Of an array with `index`, `input` and `groups`. */
static JSShape *match_shape;

static void create_match_shape(void) {
  static const JSAtom NAMES[] = {JS_ATOM_index, JS_ATOM_input, JS_ATOM_groups};
  JSValue match = JS_NewArray(context);
  for (int index = 0; index < countof(NAMES); index++) {
    JS_DefinePropertyValue(context, match, NAMES[index], JS_UNDEFINED, JS_PROP_C_W_E);
  }
  match_shape = js_dup_shape(JS_VALUE_GET_OBJ(match)->shape);
}

/* `match` is a new array of captures. Returns false if it throws. */
static bool add_match_fields(JSValueConst match, int index, JSValueConst input, JSValueConst groups) {
  JSObject *array = JS_VALUE_GET_OBJ(match);
  JSProperty *properties = js_realloc(context, array->prop, match_shape->prop_size * sizeof(JSProperty));
  if (properties == NULL) return false;
  properties[1].u.value = JS_NewInt32(context, index);
  properties[2].u.value = retain_value(input);
  properties[3].u.value = retain_value(groups);
  js_free_shape(runtime, array->shape);
  array->shape = js_dup_shape(match_shape);
  array->prop = properties;
  return true;
}

/* Gives `regexp.flags` without calling the getter of each flag. */
static bool try_get_regexp_flags(JSValueConst value, JSValue *result) {
  static const uint8_t MASKS[] = {LRE_FLAG_INDICES, LRE_FLAG_GLOBAL,  LRE_FLAG_IGNORECASE, LRE_FLAG_MULTILINE,
                                  LRE_FLAG_DOTALL,  LRE_FLAG_UNICODE, LRE_FLAG_STICKY};
  JSObject *regexp = JS_VALUE_GET_OBJ(value);
  if (!is_regexp_prototype_intact || !has_class(value, JS_CLASS_REGEXP) || regexp->shape->prop_count != 1 ||
      regexp->shape->proto != get_class_prototype(JS_CLASS_REGEXP)) {
    return false;
  }
  int flags = lre_get_flags(regexp->u.regexp.bytecode->u.str8);
  char text[countof(MASKS)];
  int size = 0;
  for (int index = 0; index < countof(MASKS); index++) {
    if (flags & MASKS[index]) text[size++] = "dgimsuy"[index];
  }
  *result = js_new_string8_len(context, text, size);
  return true;
}

#endif
