/* Handles strings eight bytes at a time for the JSON codecs. Include quickjs.c first. */
#ifndef JSON_STRINGS_H
#define JSON_STRINGS_H

#include "frozen_atoms.h"
#include "narrow_strings.h"

/* True until the text being decoded has a name whose atom has other bytes than its text, or is an array index. */
static bool can_predict_names;

/* Returns how many of the first bytes of `word` stand for themselves in a JSON string. */
INLINE int count_plain_bytes(uint64_t word) {
  /* A borrow can mark a plain byte, but only after one that is not plain. */
  uint64_t marks = word | (word - EACH_BYTE * ' ') | ((word ^ EACH_BYTE * '"') - EACH_BYTE) |
                   ((word ^ EACH_BYTE * '\\') - EACH_BYTE);
  marks &= EACH_BYTE * 0x80;
  return marks == 0 ? 8 : __builtin_ctzll(marks) / 8;
}

INLINE uint8_t *skip_plain_bytes(uint8_t *cursor) {
  for (;; cursor += 8) {
    int count = count_plain_bytes(get_u64(cursor));
    if (count < 8) return cursor + count;
  }
}

INLINE bool equals_name(const JSString *atom, const void *text, uint32_t size) {
  return atom->len == size && starts_with(text, atom->u.str8, size);
}

/* Returns the atom of an ASCII name that is no array index. Creates no string for a name that is already an atom. */
INLINE JSAtom intern_name(const uint8_t *start, uint32_t size) {
  uint32_t hash = hash_string8(start, size, JS_ATOM_TYPE_STRING) & JS_ATOM_HASH_MASK;
  JSAtom frozen = search_tables(hash, equals_name, start, size);
  if (frozen != JS_ATOM_NULL) return frozen;
  JSAtom *bucket = &runtime->atom_hash[hash & (runtime->atom_hash_size - 1)];
  bool can_add = runtime->atom_free_index != JS_ATOM_NULL && runtime->atom_count + 1 < runtime->atom_count_resize;
  for (JSAtom atom = *bucket; atom != JS_ATOM_NULL;) {
    JSString *name = runtime->atom_array[atom];
    if (name->hash == hash && name->atom_type == JS_ATOM_TYPE_STRING && name->len == size) {
      if (!name->is_wide_char && starts_with(start, name->u.str8, size)) return JS_DupAtom(context, atom);
      can_add = can_predict_names = false;
    }
    atom = name->hash_next;
  }
  JSString *name = create_narrow_string(start, size);
  if (name == NULL) return JS_ATOM_NULL;
  if (!can_add) return JS_NewAtomStr(context, name);
  JSAtom atom = runtime->atom_free_index;
  runtime->atom_free_index = atom_get_free(runtime->atom_array[atom]);
  runtime->atom_array[atom] = name;
  runtime->atom_count++;
  name->hash = hash;
  name->atom_type = JS_ATOM_TYPE_STRING;
  name->hash_next = *bucket;
  return *bucket = atom;
}

#endif
