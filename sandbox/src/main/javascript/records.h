/*
 * Enumerates and copies records. A "record" is an ordinary object whose properties are all as a literal defines them,
 * with names that are neither symbols nor array indexes. Include quickjs.c first.
 */
#ifndef RECORDS_H
#define RECORDS_H

#include "arrays.h"

static bool is_record(JSValueConst value) {
  if (!has_class(value, JS_CLASS_OBJECT)) return false;
  const JSShape *shape = JS_VALUE_GET_OBJ(value)->shape;
  for (const JSShapeProperty *property = shape->prop; property < shape->prop + shape->prop_count; property++) {
    if (property->flags != JS_PROP_C_W_E || __JS_AtomIsTaggedInt(property->atom)) return false;
    const JSString *name = runtime->atom_array[property->atom];
    /* Only array indexes of ten digits are not tagged. */
    if (name->atom_type != JS_ATOM_TYPE_STRING || (name->len == 10 && is_digit(string_get(name, 0)))) return false;
  }
  return true;
}

/* Object.keys, Object.values or Object.entries, by `kind`. */
static bool try_list_fields(JSValueConst value, int kind, JSValue *result) {
  if (!is_record(value)) return false;
  const JSObject *record = JS_VALUE_GET_OBJ(value);
  int count = record->shape->prop_count;
  JSObject *array = allocate_array(count);
  *result = array == NULL ? JS_EXCEPTION : wrap_object(array);
  for (int index = 0; array != NULL && index < count; index++) {
    JSValue entry[] = {JS_MKPTR(JS_TAG_STRING, runtime->atom_array[record->shape->prop[index].atom]),
                       record->prop[index].u.value};
    JSValue element = kind == JS_ITERATOR_KIND_KEY_AND_VALUE ? copy_to_array(2, entry)
                                                             : retain_value(entry[kind == JS_ITERATOR_KIND_VALUE]);
    if (JS_IsException(element)) {
      replace_value(result, JS_EXCEPTION);
      break;
    }
    array->u.array.u.values[index] = element;
    set_element_count(array, index + 1);
  }
  return true;
}

/* Lists the names as JS_GetOwnPropertyNamesInternal does if it includes strings. */
static bool try_list_names(JSObject *object, JSPropertyEnum **names, uint32_t *count) {
  const JSShape *shape = object->shape;
  if (!is_record(wrap_object(object)) || (*names = allocate_block(shape->prop_count * sizeof(**names))) == NULL) {
    return false;
  }
  *count = shape->prop_count;
  for (int index = 0; index < shape->prop_count; index++) {
    (*names)[index] = (JSPropertyEnum){.is_enumerable = true, .atom = JS_DupAtom(context, shape->prop[index].atom)};
  }
  return true;
}

/* Spreads a record into a literal that is still empty, which takes the record's shape. */
static bool try_copy_record(JSValueConst target_value, JSValueConst source_value) {
  if (!has_class(target_value, JS_CLASS_OBJECT) || !is_record(source_value)) return false;
  JSObject *target = JS_VALUE_GET_OBJ(target_value);
  JSObject *source = JS_VALUE_GET_OBJ(source_value);
  JSShape *shape = source->shape;
  if (target->shape->prop_count != 0 || target->shape->proto != shape->proto || !shape->is_hashed) return false;
  JSProperty *properties = resize_block(target->prop, shape->prop_size * sizeof(JSProperty));
  if (properties == NULL) return false;
  for (int index = 0; index < shape->prop_count; index++)
    properties[index].u.value = retain_value(source->prop[index].u.value);
  js_dup_shape(shape);
  js_free_shape(runtime, target->shape);
  target->shape = shape;
  target->prop = properties;
  return true;
}

#endif
