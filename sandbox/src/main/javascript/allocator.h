/*
 * QuickJS's allocator: free lists for small blocks, and malloc for the rest. There is no cycle
 * collector. Reference counts free all other garbage.
 */
#ifndef ALLOCATOR_H
#define ALLOCATOR_H

#include <stdlib.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))

enum { ALIGNMENT = 8, MAX_SMALL_SIZE = 2048, CHUNK_SIZE = 32 << 10, MAX_SIZE = 16 << 20 };

typedef struct Header {
  size_t capacity;
  struct Header *next_free;
} Header;

static Header *free_lists[MAX_SMALL_SIZE / ALIGNMENT + 1];
static char *chunk_position;
static char *chunk_end;

/* While the engine or a script loads, what callbacks will read goes into chunks apart from the compiler's garbage. */
static bool is_loading = true;
static char *dense_position;
static char *dense_end;

static void start_chunk(void) {
  chunk_position = malloc(CHUNK_SIZE);
  chunk_end = chunk_position == NULL ? NULL : chunk_position + CHUNK_SIZE;
}

static __attribute__((noinline)) void *allocate_uncommon_block(size_t size) {
  if (size > MAX_SIZE) return NULL;
  size_t capacity = (size + ALIGNMENT - 1) & -ALIGNMENT;
  Header *header;
  if (capacity > MAX_SMALL_SIZE) {
    if ((header = malloc(sizeof(Header) + capacity)) == NULL) return NULL;
  } else {
    start_chunk();
    if ((header = (Header *)chunk_position) == NULL) return NULL;
    chunk_position += sizeof(Header) + capacity;
  }
  header->capacity = capacity;
  return header + 1;
}

INLINE void *allocate_block(size_t size) {
  if (size > MAX_SMALL_SIZE) return allocate_uncommon_block(size);
  size_t capacity = (size + ALIGNMENT - 1) & -ALIGNMENT;
  Header *header = free_lists[capacity / ALIGNMENT];
  if (header != NULL) {
    free_lists[capacity / ALIGNMENT] = header->next_free;
  } else {
    header = (Header *)chunk_position;
    char *end = (char *)(header + 1) + capacity;
    if (end > chunk_end) return allocate_uncommon_block(size);
    chunk_position = end;
    header->capacity = capacity;
  }
  __builtin_assume(header + 1 != NULL);
  return header + 1;
}

static void *allocate_dense_block(size_t size) {
  if (!is_loading || size > MAX_SMALL_SIZE) return allocate_block(size);
  size_t capacity = (size + ALIGNMENT - 1) & -ALIGNMENT;
  if (dense_position + sizeof(Header) + capacity > dense_end) {
    if ((dense_position = malloc(CHUNK_SIZE)) == NULL) return dense_end = NULL;
    dense_end = dense_position + CHUNK_SIZE;
  }
  Header *header = (Header *)dense_position;
  dense_position += sizeof(Header) + capacity;
  header->capacity = capacity;
  return header + 1;
}

/* An image holds only what differs from zeros. */
static __attribute__((noinline)) void free_large_block(Header *header) {
  if (is_loading) memset(header + 1, 0, header->capacity);
  free(header);
}

INLINE void free_block(void *block) {
  if (block == NULL) return;
  Header *header = (Header *)block - 1;
  if (header->capacity > MAX_SMALL_SIZE) return free_large_block(header);
  header->next_free = free_lists[header->capacity / ALIGNMENT];
  free_lists[header->capacity / ALIGNMENT] = header;
}

/* Makes further blocks consecutive, after the dense ones. Touching blocks all over the image would cost more. */
static void discard_free_blocks(void) {
  for (int index = 0; index <= MAX_SMALL_SIZE / ALIGNMENT; index++) {
    for (Header *header; (header = free_lists[index]) != NULL;) {
      free_lists[index] = header->next_free;
      memset(header, 0, sizeof(Header) + header->capacity);
    }
  }
  if (dense_position == NULL) return;
  chunk_position = dense_position;
  chunk_end = dense_end;
  dense_position = dense_end = NULL;
}

static size_t get_capacity(const void *block) {
  return block == NULL ? 0 : ((const Header *)block - 1)->capacity;
}

static void *resize_block(void *block, size_t size) {
  if (size == 0) {
    free_block(block);
    return NULL;
  }
  if (size <= get_capacity(block)) return block;
  void *resized = allocate_block(size);
  if (resized != NULL && block != NULL) {
    memcpy(resized, block, get_capacity(block));
    free_block(block);
  }
  return resized;
}

#endif
