/* Replacers for JSON.stringify that throw where it would lose data. Include quickjs.c first. */
#ifndef JSON_CHECKS_H
#define JSON_CHECKS_H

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

/* Returns a private field or enumerable property of `object` that JSON omits, or JS_ATOM_NULL. */
static JSAtom find_omitted_property(JSContext *js, const JSObject *object) {
  bool has_named_members = object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ARGUMENTS;
  for (int index = 0; index < object->shape->prop_count; index++) {
    const JSShapeProperty *property = &object->shape->prop[index];
    if (property->atom == JS_ATOM_NULL || !(property->flags & JS_PROP_ENUMERABLE)) continue;
    if (!(property->flags & JS_PROP_TMASK) && JS_IsUndefined(object->prop[index].u.value)) continue;
    uint32_t array_index;
    bool is_encoded = object->class_id == JS_CLASS_ARRAY ? JS_AtomIsArrayIndex(js, &array_index, property->atom)
                                                         : has_named_members && JS_AtomIsString(js, property->atom);
    if (!is_encoded) return property->atom;
  }
  return JS_ATOM_NULL;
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
    JSAtom omitted = is_state ? find_omitted_property(js, object) : JS_ATOM_NULL;
    if (omitted != JS_ATOM_NULL) {
      return JS_ThrowTypeError(js, "%s %s has no JSON form; use a string key of a plain object",
                               object->class_id == JS_CLASS_ARRAY ? "array property" : "property",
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
