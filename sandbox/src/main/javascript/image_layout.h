/*
 * Arranges memory before an image is taken. A callback pays for each block of 512 bytes that it touches, and most for
 * one in which the script's image differs from the engine's, since that is seldom in a cache. Include quickjs.c first.
 */
#ifndef IMAGE_LAYOUT_H
#define IMAGE_LAYOUT_H

#include "frozen_atoms.h"
#include "objects.h"

enum { RESERVED_ATOM_COUNT = 2048, SHAPE_HASH_BITS = 8, CLEARED_STACK_SIZE = 32 << 10 };

/* So that most scripts need no copy of the engine's array. */
static void reserve_atoms(void) {
  JSAtomStruct **atoms = js_realloc_rt(runtime, runtime->atom_array, RESERVED_ATOM_COUNT * sizeof(*atoms));
  if (atoms == NULL || runtime->atom_size > RESERVED_ATOM_COUNT) PAWL_ABORT("the engine has too many atoms");
  while (runtime->atom_size < RESERVED_ATOM_COUNT) atoms[runtime->atom_size++] = atom_set_free(0);
  runtime->atom_array = atoms;
}

/* No other object gets the shape of a built-in one, so searches need not pass those. */
static void unlink_unique_shapes(void) {
  for (int bucket = 0; bucket < runtime->shape_hash_size; bucket++) {
    for (JSShape *shape = runtime->shape_hash[bucket], *next; shape != NULL; shape = next) {
      next = shape->shape_hash_next;
      if (shape->header.ref_count > 1 || shape->prop_count == 0 || shape == context->array_shape) continue;
      js_shape_hash_unlink(runtime, shape);
      shape->is_hashed = false;
    }
  }
  resize_shape_hash(runtime, SHAPE_HASH_BITS);
}

/* An image holds only what differs from its base, and zeros need no copying. */
static no_inline void clear_unused_stack(void) {
  memset((char *)__builtin_frame_address(0) - CLEARED_STACK_SIZE, 0, CLEARED_STACK_SIZE);
}

static void finish_engine_image(void) {
  reserve_atoms();
  freeze_atoms(&engine_atoms);
  unlink_unique_shapes();
  discard_free_blocks();
  clear_unused_stack();
}

static void finish_script_image(void) {
  freeze_atoms(&script_atoms);
  discard_free_blocks();
  is_loading = false;
  clear_unused_stack();
}

#endif
