/*
 * Keeps the identity of an object that a state refers to more than once. Include quickjs.c first.
 *
 * The text has the whole object at each reference, so that queries and earlier engines read the same JSON value. A
 * label of whitespace precedes each copy: a space, and the object's id in binary, with tabs as ones and spaces as
 * zeros. An id is at least 1, so a label starts with a space and a tab, which no formatter writes before a value.
 */
#ifndef SHARED_OBJECTS_H
#define SHARED_OBJECTS_H

#include "narrow_strings.h"

enum { MAX_ID_BIT_COUNT = 16 };

/* A reference in the text being encoded. The first reference to a shared object has its id, and the others have 0. */
typedef struct {
  JSObject *object;
  uint32_t offset, first_index, id;
} Reference;

static Reference *references;
static int reference_count, reference_capacity;
static uint32_t shared_object_count;

/* The first decoded copy of a shared object. Its `text` is null until then. */
typedef struct {
  JSValue value;
  const uint8_t *text;
  uint32_t size;
} SharedObject;

static SharedObject *shared_objects_by_id;
static int shared_object_capacity;

static void clear_references(void) { reference_count = shared_object_count = 0; }

/* `offset` counts UTF-16 code units, or bytes. Only the freeing of an object uses its `link`, so that has an index. */
static no_inline void add_reference(JSObject *object, uint32_t offset) {
  if (js_resize_array(context, (void **)&references, sizeof(Reference), &reference_capacity, reference_count + 1)) {
    PAWL_ABORT("out of memory");
  }
  uint32_t first_index = (uintptr_t)object->header.link.next;
  if (first_index >= reference_count || references[first_index].object != object) {
    first_index = reference_count;
    object->header.link.next = (void *)(uintptr_t)first_index;
    object->header.ref_count++; /* A toJSON could otherwise free it, and create another at its address. */
  } else if (references[first_index].id == 0) {
    references[first_index].id = ++shared_object_count;
  }
  references[reference_count++] = (Reference){object, offset, first_index};
}

/* The deepest level of an object that JSON.stringify has encoded in the state, where the state itself has 1. */
static int max_stringified_depth;

static void add_stringified_object(JSObject *object, uint32_t offset, int depth) {
  max_stringified_depth = max_int(max_stringified_depth, depth);
  /* Its holder and JSON.stringify have one reference each. */
  if (object->header.ref_count > 2) add_reference(object, offset);
}

static void convert_offsets_to_bytes(const uint8_t *text) {
  uint32_t unit_count = 0, byte_count = 0;
  for (Reference *reference = references; reference < references + reference_count; reference++) {
    while (unit_count < reference->offset) {
      uint8_t first = text[byte_count];
      byte_count += 1 + (first >= 0xc0) + (first >= 0xe0) + (first >= 0xf0);
      unit_count += 1 + (first >= 0xf0);
    }
    reference->offset = byte_count;
  }
}

/* Returns a copy of `text` with a label at each reference to a shared object, and updates `size`. */
static const char *insert_labels(const char *text, size_t *size) {
  char *labeled = js_malloc(context, *size + reference_count * (1 + 32 - clz32(shared_object_count)));
  if (labeled == NULL) PAWL_ABORT("out of memory");
  char *cursor = labeled;
  uint32_t copied_size = 0;
  for (const Reference *reference = references; reference < references + reference_count; reference++) {
    uint32_t id = references[reference->first_index].id;
    if (id == 0) continue;
    cursor = mempcpy(cursor, text + copied_size, reference->offset - copied_size);
    copied_size = reference->offset;
    *cursor++ = ' ';
    for (int bit = 31 - clz32(id); bit >= 0; bit--) *cursor++ = id >> bit & 1 ? '\t' : ' ';
  }
  *size = (char *)mempcpy(cursor, text + copied_size, *size - copied_size) - labeled;
  return labeled;
}

/* Returns the entry for the label at `cursor`, or null if no label and object are there. */
static SharedObject *find_shared_object(const uint8_t *cursor) {
  if (cursor[0] != ' ' || cursor[1] != '\t') return NULL;
  uint32_t id = 0;
  for (int count = 0; *++cursor == ' ' || *cursor == '\t'; count++) {
    if (count == MAX_ID_BIT_COUNT) return NULL;
    id = 2 * id + (*cursor == '\t');
  }
  if (*cursor != '{' && *cursor != '[') return NULL;
  int old_capacity = shared_object_capacity;
  if (js_resize_array(context, (void **)&shared_objects_by_id, sizeof(SharedObject), &shared_object_capacity, id + 1)) {
    PAWL_ABORT("out of memory");
  }
  memset(shared_objects_by_id + old_capacity, 0, (shared_object_capacity - old_capacity) * sizeof(SharedObject));
  return &shared_objects_by_id[id];
}

#endif
