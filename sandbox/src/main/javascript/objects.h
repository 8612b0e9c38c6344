/* Creates, reads and frees ordinary objects without QuickJS's generality. Include quickjs.c first. */
#ifndef OBJECTS_H
#define OBJECTS_H

#include "hooks.h"

enum { MAX_FREE_DEPTH = 8, MAX_KEPT_SHAPE_COUNT = 64, MAX_KEPT_FIELD_COUNT = 16 };

/* The shape of an arrow function or a method, with `length` and `name`. */
static JSShape *closure_shape;
static int free_depth;
static int kept_shape_count;

INLINE bool has_class(JSValueConst value, int class_id) {
  return JS_IsObject(value) && JS_VALUE_GET_OBJ(value)->class_id == class_id;
}

INLINE JSValue wrap_object(JSObject *object) { return JS_MKPTR(JS_TAG_OBJECT, object); }

/* Like JS_DupValue and JS_FreeValue, with one comparison for the tag. */
INLINE bool has_reference_count(JSValueConst value) { return value >= JS_MKVAL(JS_TAG_FIRST, 0); }

INLINE JSValue retain_value(JSValueConst value) {
  if (has_reference_count(value)) ((JSRefCountHeader *)JS_VALUE_GET_PTR(value))->ref_count++;
  return value;
}

INLINE void release_value(JSValue value) {
  if (has_reference_count(value) && --((JSRefCountHeader *)JS_VALUE_GET_PTR(value))->ref_count == 0) {
    __JS_FreeValueRT(runtime, value);
  }
}

INLINE void release_values(const JSValue *first, const JSValue *end) {
  for (; first < end; first++) release_value(*first);
}

INLINE void replace_value(JSValue *slot, JSValue value) {
  JSValue previous = *slot;
  *slot = value;
  release_value(previous);
}

/* Returns false if `value` is not a number. */
INLINE bool try_get_number(JSValueConst value, double *number) {
  if (JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(value))) {
    *number = JS_VALUE_GET_FLOAT64(value);
    return true;
  }
  *number = JS_VALUE_GET_INT(value);
  return JS_VALUE_GET_TAG(value) == JS_TAG_INT;
}

INLINE bool is_truthy(JSValueConst value) {
  if ((uint32_t)JS_VALUE_GET_TAG(value) <= JS_TAG_UNDEFINED) return JS_VALUE_GET_INT(value) != 0;
  return JS_IsObject(value) || JS_ToBool(context, value);
}

/* Returns the own property `name` if its flags under `flag_mask` equal `flags`, or null. */
INLINE JSValue *find_field(JSObject *object, JSAtom name, int flag_mask, int flags) {
  JSShape *shape = object->shape;
  for (uint32_t number = prop_hash_end(shape)[~(name & shape->prop_hash_mask)]; number != 0;) {
    const JSShapeProperty *property = &shape->prop[number - 1];
    if (likely(property->atom == name)) {
      return (property->flags & flag_mask) == flags ? &object->prop[number - 1].u.value : NULL;
    }
    number = property->hash_next;
  }
  return NULL;
}

INLINE JSValue *find_data_field(JSObject *object, JSAtom name) { return find_field(object, name, JS_PROP_TMASK, 0); }

/* Returns the data property `name` of the direct prototype, if `value` is a string or an object without its own. */
INLINE JSValue *find_inherited_field(JSValueConst value, JSAtom name) {
  JSObject *object = JS_VALUE_GET_OBJ(value);
  JSObject *prototype = NULL;
  if (JS_IsObject(value)) {
    bool is_ordinary = !object->is_exotic || object->class_id == JS_CLASS_ARRAY;
    if (is_ordinary && find_own_property1(object, name) == NULL) prototype = object->shape->proto;
  } else if (JS_IsString(value) && name != JS_ATOM_length) {
    prototype = JS_VALUE_GET_OBJ(context->class_proto[JS_CLASS_STRING]);
  }
  return prototype == NULL ? NULL : find_data_field(prototype, name);
}

INLINE void *throw_out_of_memory(void) {
  JS_ThrowOutOfMemory(context);
  return NULL;
}

/* Returns an object whose properties and class data the caller must set, or throws and returns null. */
INLINE JSObject *allocate_object(JSShape *shape, int property_capacity, int class_id) {
  JSObject *object = allocate_block(sizeof(JSObject));
  JSProperty *properties = allocate_block(property_capacity * sizeof(JSProperty));
  if (unlikely(object == NULL || properties == NULL)) return throw_out_of_memory();
  bool is_array = class_id == JS_CLASS_ARRAY;
  JSObject header = {
      .__gc_ref_count = 1, .extensible = true, .is_exotic = is_array, .fast_array = is_array, .class_id = class_id};
  memcpy(object, &header, offsetof(JSGCObjectHeader, link));
  object->weakref_count = 0;
  object->shape = js_dup_shape(shape);
  object->prop = properties;
  return object;
}

INLINE JSObject *allocate_plain_object(JSShape *shape) {
  return allocate_object(shape, shape->prop_size, JS_CLASS_OBJECT);
}

static JSShape *find_shape(uint32_t hash, JSObject *prototype, const JSAtom *names, int count) {
  JSShape *shape = runtime->shape_hash[get_shape_hash(hash, runtime->shape_hash_bits)];
  for (; shape != NULL; shape = shape->shape_hash_next) {
    bool is_equal = shape->hash == hash && shape->proto == prototype && shape->prop_count == count;
    for (int index = 0; is_equal && index < count; index++) {
      is_equal = shape->prop[index].atom == names[index] && shape->prop[index].flags == JS_PROP_C_W_E;
    }
    if (is_equal) break;
  }
  return shape;
}

/* Returns the shape that adding the distinct `names` to {} would reach, or throws and returns null. */
static JSShape *create_shape(const JSAtom *names, int count) {
  JSObject *prototype = JS_VALUE_GET_OBJ(context->class_proto[JS_CLASS_OBJECT]);
  uint32_t hash = shape_initial_hash(prototype);
  for (int index = 0; index < count; index++) hash = shape_hash(shape_hash(hash, names[index]), JS_PROP_C_W_E);
  JSShape *shape = find_shape(hash, prototype, names, count);
  if (shape != NULL) return js_dup_shape(shape);

  int hash_size = JS_PROP_INITIAL_HASH_SIZE;
  while (hash_size < count) hash_size *= 2;
  int capacity = max_int(count, JS_PROP_INITIAL_SIZE);
  uint32_t *buckets = allocate_dense_block(get_shape_size(hash_size, capacity));
  if (buckets == NULL) return throw_out_of_memory();
  memset(buckets, 0, hash_size * sizeof(*buckets));
  shape = get_shape_from_alloc(buckets, hash_size);
  *shape = (JSShape){.header = {.ref_count = 1, .gc_obj_type = JS_GC_OBJ_TYPE_SHAPE},
                     .is_hashed = true,
                     .hash = hash,
                     .prop_hash_mask = hash_size - 1,
                     .prop_size = capacity,
                     .prop_count = count,
                     .proto = prototype};
  prototype->header.ref_count++;
  for (int index = 0; index < count; index++) {
    JSAtom name = JS_DupAtom(context, names[index]);
    uint32_t *bucket = &prop_hash_end(shape)[~(name & (hash_size - 1))];
    shape->prop[index] = (JSShapeProperty){.hash_next = *bucket, .flags = JS_PROP_C_W_E, .atom = name};
    shape->has_small_array_index |= __JS_AtomIsTaggedInt(name);
    *bucket = index + 1;
  }
  if (2 * (runtime->shape_hash_count + 1) > runtime->shape_hash_size) {
    resize_shape_hash(runtime, runtime->shape_hash_bits + 1);
  }
  js_shape_hash_link(runtime, shape);
  return shape;
}

static bool contains_name(const JSAtom *names, int count, JSAtom name) {
  while (count > 0 && names[count - 1] != name) count--;
  return count > 0;
}

/* Creates an arrow function or a method with its final shape, and takes over `bytecode`. */
static bool try_create_closure(JSFunctionBytecode *bytecode, JSVarRef **variables, JSStackFrame *frame,
                               JSValue *result) {
  if (bytecode->func_kind != JS_FUNC_NORMAL || bytecode->has_prototype) return false;
  JSObject *closure = allocate_object(closure_shape, closure_shape->prop_size, JS_CLASS_BYTECODE_FUNCTION);
  if (closure == NULL) return false;
  JSAtom name = bytecode->func_name == JS_ATOM_NULL ? JS_ATOM_empty_string : bytecode->func_name;
  closure->prop[0].u.value = JS_NewInt32(context, bytecode->defined_arg_count);
  closure->prop[1].u.value = JS_AtomToString(context, name);
  *result = js_closure2(context, wrap_object(closure), bytecode, variables, frame);
  return true;
}

/* Frees a shallow structure by recursion, which is cheaper than QuickJS's queue. */
INLINE bool try_free_object(JSValue value) {
  if (!JS_IsObject(value) || free_depth == MAX_FREE_DEPTH) return false;
  JSObject *object = JS_VALUE_GET_OBJ(value);
  if (object->weakref_count != 0) return false;
  free_depth++;
  if (object->shape == context->array_shape && object->class_id == JS_CLASS_ARRAY && object->fast_array) {
    release_values(object->u.array.u.values, object->u.array.u.values + object->u.array.count);
    object->shape->header.ref_count--;
    free_block(object->u.array.u.values);
    free_block(object->prop);
    free_block(object);
  } else {
    free_object(runtime, object);
  }
  free_depth--;
  return true;
}

/* Keeps a few unused shapes, because a loop that adds the same fields to each object would create them again. */
static bool try_keep_shape(JSShape *shape) {
  if (is_loading || !shape->is_hashed || shape->prop_count > MAX_KEPT_FIELD_COUNT) return false;
  if (kept_shape_count == MAX_KEPT_SHAPE_COUNT) return false;
  kept_shape_count++;
  js_dup_shape(shape);
  return true;
}

/* Keeps an object of each class, so that the image has their initial shapes. */
static void create_common_shapes(void) {
  JSValue function = JS_NewObjectProto(context, context->class_proto[JS_CLASS_BYTECODE_FUNCTION]);
  js_function_set_properties(context, function, JS_ATOM_empty_string, 0);
  closure_shape = js_dup_shape(JS_VALUE_GET_OBJ(function)->shape);
  for (int class_id = JS_CLASS_OBJECT; class_id < JS_CLASS_INIT_COUNT; class_id++) {
    if (JS_IsObject(context->class_proto[class_id])) JS_NewObjectProto(context, context->class_proto[class_id]);
  }
}

#endif
