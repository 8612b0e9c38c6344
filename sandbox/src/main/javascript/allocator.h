/*
 * QuickJS's allocator: free lists for small blocks, and malloc for the rest. It reports no usage, so
 * the cycle collector never starts. Reference counts still free all other garbage.
 */
#ifndef ALLOCATOR_H
#define ALLOCATOR_H

#include <stdlib.h>
#include <string.h>

#include "quickjs.h"

enum { ALIGNMENT = 8, MAX_SMALL_SIZE = 2048, CHUNK_SIZE = 32 << 10, MAX_SIZE = 16 << 20 };

typedef struct Header {
  size_t capacity;
  struct Header *next_free;
} Header;

static Header *free_lists[MAX_SMALL_SIZE / ALIGNMENT + 1];
static char *chunk_position;
static char *chunk_end;

static void start_chunk(void) {
  chunk_position = malloc(CHUNK_SIZE);
  chunk_end = chunk_position == NULL ? NULL : chunk_position + CHUNK_SIZE;
}

/* Makes callbacks allocate consecutively. Touching blocks all over the image would cost more. */
static void forget_free_blocks(void) {
  memset(free_lists, 0, sizeof(free_lists));
  start_chunk();
}

static void *allocate_block(JSMallocState *state, size_t size) {
  if (size > MAX_SIZE) return NULL;
  size_t capacity = (size + ALIGNMENT - 1) & -ALIGNMENT;
  Header *header;
  if (capacity > MAX_SMALL_SIZE) {
    if ((header = malloc(sizeof(Header) + capacity)) == NULL) return NULL;
  } else if ((header = free_lists[capacity / ALIGNMENT]) != NULL) {
    free_lists[capacity / ALIGNMENT] = header->next_free;
  } else {
    if ((size_t)(chunk_end - chunk_position) < sizeof(Header) + capacity) start_chunk();
    if ((header = (Header *)chunk_position) == NULL) return NULL;
    chunk_position += sizeof(Header) + capacity;
  }
  header->capacity = capacity;
  return header + 1;
}

static void free_block(JSMallocState *state, void *block) {
  if (block == NULL) return;
  Header *header = (Header *)block - 1;
  if (header->capacity > MAX_SMALL_SIZE) {
    free(header);
  } else {
    header->next_free = free_lists[header->capacity / ALIGNMENT];
    free_lists[header->capacity / ALIGNMENT] = header;
  }
}

static size_t get_capacity(const void *block) {
  return block == NULL ? 0 : ((const Header *)block - 1)->capacity;
}

static void *resize_block(JSMallocState *state, void *block, size_t size) {
  if (size == 0) {
    free_block(state, block);
    return NULL;
  }
  if (size <= get_capacity(block)) return block;
  void *resized = allocate_block(state, size);
  if (resized != NULL && block != NULL) {
    memcpy(resized, block, get_capacity(block));
    free_block(state, block);
  }
  return resized;
}

static const JSMallocFunctions ALLOCATOR = {allocate_block, free_block, resize_block, get_capacity};

#endif
