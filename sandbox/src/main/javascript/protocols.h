/*
 * Notices when a script changes a built-in object on which a fast path relies, and then turns that path off for good.
 * Those objects have `tmp_mark`, which only QuickJS's serializer would use. Include quickjs.c first.
 */
#ifndef PROTOCOLS_H
#define PROTOCOLS_H

#include "objects.h"

/* How arrays are iterated, derived and extended. */
static bool are_array_protocols_intact;

static bool is_regexp_prototype_intact;

/* The original `next` of array iterators. */
static JSValue array_iterator_next;

INLINE JSObject *get_class_prototype(int class_id) { return JS_VALUE_GET_OBJ(context->class_proto[class_id]); }

static void watch_protocols(void) {
  JSObject *iterator_prototype = get_class_prototype(JS_CLASS_ARRAY_ITERATOR);
  array_iterator_next = JS_GetProperty(context, wrap_object(iterator_prototype), JS_ATOM_next);
  for (JSObject *object = iterator_prototype; object != NULL; object = object->shape->proto) object->tmp_mark = true;
  get_class_prototype(JS_CLASS_ARRAY)->tmp_mark = true;
  JS_VALUE_GET_OBJ(context->array_ctor)->tmp_mark = true;
  get_class_prototype(JS_CLASS_REGEXP)->tmp_mark = true;
  are_array_protocols_intact = is_regexp_prototype_intact = true;
}

static no_inline void note_watched_change(JSObject *object, JSAtom name) {
  if (object == get_class_prototype(JS_CLASS_REGEXP)) {
    is_regexp_prototype_intact = false;
  } else if (name == JS_ATOM_Symbol_iterator || name == JS_ATOM_next || name == JS_ATOM_return ||
             name == JS_ATOM_constructor || name == JS_ATOM_Symbol_species || __JS_AtomIsTaggedInt(name)) {
    are_array_protocols_intact = false;
  }
}

INLINE void note_property_change(JSObject *object, JSAtom name) {
  if (unlikely(object->tmp_mark)) note_watched_change(object, name);
}

INLINE void note_prototype_change(JSObject *object) {
  if (object->tmp_mark) are_array_protocols_intact = false;
}

#endif
