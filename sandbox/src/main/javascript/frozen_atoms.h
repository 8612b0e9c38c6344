/*
 * The atoms of the engine and of the script live as long as the image, so they are "frozen": they have no
 * reference counts, and leave QuickJS's hash table for read-only ones. A script's image then shares the engine's
 * atoms, and a search reads only the string that matches. Include quickjs.c first.
 */
#ifndef FROZEN_ATOMS_H
#define FROZEN_ATOMS_H

#include "hooks.h"
#include "pawl.h"

/* The memory has room for fewer than 2^20 atoms. */
enum { ATOM_BITS = 20, INITIAL_BUCKET_COUNT = 128 };

/* Has linear probing. An entry is zero, or the low bits of the hash above the atom. */
typedef struct {
  uint32_t *entries;
  uint32_t mask;
} AtomTable;

static uint32_t no_entries[1];
static AtomTable engine_atoms = {no_entries};
static AtomTable script_atoms = {no_entries};

INLINE uint32_t get_first_probe(uint32_t hash) { return hash * 0x9e3779b1 >> 11; }

/* `is_equal` compares a candidate with `key`. */
INLINE JSAtom search_table(AtomTable table, uint32_t hash, bool (*is_equal)(const JSString *, const void *, uint32_t),
                           const void *key, uint32_t length) {
  for (uint32_t probe = get_first_probe(hash), entry; (entry = table.entries[probe & table.mask]) != 0; probe++) {
    JSAtom atom = entry ^ hash << ATOM_BITS;
    if (atom < 1 << ATOM_BITS && is_equal(runtime->atom_array[atom], key, length)) return atom;
  }
  return JS_ATOM_NULL;
}

INLINE JSAtom search_tables(uint32_t hash, bool (*is_equal)(const JSString *, const void *, uint32_t), const void *key,
                            uint32_t length) {
  JSAtom atom = search_table(script_atoms, hash, is_equal, key, length);
  return atom != JS_ATOM_NULL ? atom : search_table(engine_atoms, hash, is_equal, key, length);
}

static bool equals_string(const JSString *atom, const void *string, uint32_t length) {
  return are_strings_equal(atom, string);
}

static bool equals_ascii(const JSString *atom, const void *text, uint32_t length) {
  return atom->len == length && memcmp(atom->u.str8, text, length) == 0;
}

static JSAtom find_frozen_string(uint32_t hash, const JSString *string) {
  return search_tables(hash, equals_string, string, string->len);
}

static JSAtom find_frozen_ascii(uint32_t hash, const char *text, uint32_t length) {
  return search_tables(hash, equals_ascii, text, length);
}

/* Other atoms stay in QuickJS's table. */
static bool can_leave_hash_table(const JSString *string) {
  return string->atom_type == JS_ATOM_TYPE_STRING && !string->is_wide_char;
}

static void freeze_atoms(AtomTable *table) {
  uint32_t capacity = 2;
  while (capacity < runtime->atom_count * 3 / 2) capacity *= 2;
  *table = (AtomTable){allocate_dense_block(capacity * sizeof(uint32_t)), capacity - 1};
  if (table->entries == NULL) PAWL_ABORT("out of memory");
  memset(table->entries, 0, capacity * sizeof(uint32_t));
  for (int bucket = 0; bucket < runtime->atom_hash_size; bucket++) {
    for (JSAtom *link = &runtime->atom_hash[bucket], atom; (atom = *link) != JS_ATOM_NULL;) {
      JSString *string = runtime->atom_array[atom];
      if (!can_leave_hash_table(string)) {
        link = &string->hash_next;
        continue;
      }
      *link = string->hash_next;
      string->hash_next = atom; /* As in a symbol. */
      runtime->atom_count--;
      uint32_t probe = get_first_probe(string->hash);
      while (table->entries[probe & table->mask] != 0) probe++;
      table->entries[probe & table->mask] = (uint32_t)string->hash << ATOM_BITS | atom;
    }
  }
  int bucket_count = INITIAL_BUCKET_COUNT;
  while (bucket_count < runtime->atom_count) bucket_count *= 2;
  if (bucket_count != runtime->atom_hash_size) JS_ResizeAtomHash(runtime, bucket_count);

  /* Free indexes below the last atom are given up. */
  int end = runtime->atom_size;
  for (runtime->atom_free_index = 0; atom_is_free(runtime->atom_array[end - 1]); runtime->atom_free_index = end) {
    end--;
    runtime->atom_array[end] = atom_set_free(runtime->atom_free_index);
  }
  for (; frozen_atom_count < end; frozen_atom_count++) {
    JSString *string = runtime->atom_array[frozen_atom_count];
    if (!atom_is_free(string)) string->header.ref_count++;
  }
}

#endif
