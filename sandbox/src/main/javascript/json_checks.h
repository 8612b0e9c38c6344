/* Replacers for JSON.stringify that throw where it would lose data. Include quickjs.c first. */
#ifndef JSON_CHECKS_H
#define JSON_CHECKS_H

#include "protocols.h"

static bool has_json_form(const JSObject *object) {
  switch (object->class_id) {
    case JS_CLASS_OBJECT:
    case JS_CLASS_ARRAY:
    case JS_CLASS_ARGUMENTS:
    case JS_CLASS_NUMBER:
    case JS_CLASS_STRING:
    case JS_CLASS_BOOLEAN: return true;
    default: return false;
  }
}

INLINE bool is_builtin_prototype(const JSObject *object) {
  return object == get_class_prototype(JS_CLASS_OBJECT) || object == get_class_prototype(JS_CLASS_ARRAY);
}

INLINE bool has_custom_prototype(const JSObject *object) { return !is_builtin_prototype(object->shape->proto); }

/* Returns enumerable data that `object` inherits, or JS_ATOM_NULL. Functions and accessors belong to its class. */
static no_inline JSAtom find_inherited_property(JSObject *object) {
  for (JSObject *holder = object->shape->proto; holder != NULL && !is_builtin_prototype(holder);
       holder = holder->shape->proto) {
    for (int index = 0; index < holder->shape->prop_count; index++) {
      const JSShapeProperty *property = &holder->shape->prop[index];
      if ((property->flags & (JS_PROP_ENUMERABLE | JS_PROP_TMASK)) != JS_PROP_ENUMERABLE) continue;
      JSValueConst value = holder->prop[index].u.value;
      if (JS_IsUndefined(value) || JS_IsFunction(context, value) || !JS_AtomIsString(context, property->atom)) continue;
      if (find_own_property1(object, property->atom) == NULL) return property->atom;
    }
  }
  return JS_ATOM_NULL;
}

/* Returns a private field or property of `object` that JSON omits or freezes, with its `kind`, or JS_ATOM_NULL. */
static JSAtom find_omitted_property(JSContext *js, JSObject *object, const char **kind) {
  bool is_array = object->class_id == JS_CLASS_ARRAY;
  bool has_named_members = object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ARGUMENTS;
  /* An array's first property is its length. The other classes have built-in ones that are not enumerable, too. */
  for (int index = is_array; index < object->shape->prop_count; index++) {
    const JSShapeProperty *property = &object->shape->prop[index];
    bool is_enumerable = property->flags & JS_PROP_ENUMERABLE;
    if (property->atom == JS_ATOM_NULL) continue;
    if (!is_enumerable && !is_array && object->class_id != JS_CLASS_OBJECT) continue;
    if (!(property->flags & JS_PROP_TMASK) && JS_IsUndefined(object->prop[index].u.value)) continue;
    bool is_accessor = (property->flags & JS_PROP_TMASK) == JS_PROP_GETSET;
    uint32_t array_index;
    bool is_encoded = is_array ? JS_AtomIsArrayIndex(js, &array_index, property->atom)
                               : is_enumerable && has_named_members && JS_AtomIsString(js, property->atom);
    if (is_encoded && !is_accessor) continue;
    *kind = is_accessor ? "accessor " : is_array ? "array " : is_enumerable ? "" : "non-enumerable ";
    return property->atom;
  }
  *kind = "inherited ";
  return has_custom_prototype(object) ? find_inherited_property(object) : JS_ATOM_NULL;
}

static JSValue throw_encoding_error(JSContext *js, const char *subject, JSValueConst key) {
  const char *name = JS_ToCString(js, key);
  if (name == NULL) return JS_EXCEPTION;
  return JS_ThrowTypeError(js, "%s has no JSON form%s%s", subject, *name == 0 ? "" : ", in property ", name);
}

/* Takes a key, and its value after any toJSON. An output may omit what JSON.stringify omits; the state may not. */
static JSValue check_json_value(JSContext *js, JSValueConst holder, int count, JSValueConst *arguments, int is_state) {
  JSValueConst key = arguments[0];
  JSValueConst value = arguments[1];
  char name[ATOM_GET_STR_BUF_SIZE];
  if (JS_IsFunction(js, value) || JS_IsSymbol(value)) {
    if (is_state) return throw_encoding_error(js, JS_IsSymbol(value) ? "Symbol" : "Function", key);
  } else if (JS_IsObject(value)) {
    JSObject *object = JS_VALUE_GET_OBJ(value);
    while (object->class_id == JS_CLASS_PROXY) object = JS_VALUE_GET_OBJ(object->u.proxy_data->target);
    if (object->class_id >= JS_CLASS_UINT8C_ARRAY && object->class_id <= JS_CLASS_FLOAT64_ARRAY) {
      return throw_encoding_error(js, "TypedArray", key);
    }
    if (!has_json_form(object)) {
      JSAtom class_name = js->rt->class_array[object->class_id].class_name;
      return throw_encoding_error(js, JS_AtomGetStr(js, name, sizeof(name), class_name), key);
    }
    if (is_state && object != JS_VALUE_GET_OBJ(value)) return throw_encoding_error(js, "Proxy", key);
    const char *kind;
    JSAtom omitted = is_state ? find_omitted_property(js, object, &kind) : JS_ATOM_NULL;
    if (omitted != JS_ATOM_NULL) {
      return JS_ThrowTypeError(js, "%sproperty %s has no JSON form; use a string key of a plain object", kind,
                               JS_AtomGetStr(js, name, sizeof(name), omitted));
    }
    if (object->class_id == JS_CLASS_NUMBER) value = object->u.object_data;
  }
  if (is_state && JS_VALUE_GET_NORM_TAG(value) == JS_TAG_FLOAT64 && !isfinite(JS_VALUE_GET_FLOAT64(value))) {
    return throw_encoding_error(js, isnan(JS_VALUE_GET_FLOAT64(value)) ? "NaN" : "Infinity", key);
  }
  return JS_DupValue(js, arguments[1]);
}

#endif
