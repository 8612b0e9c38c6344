/*
 * Keeps a vehicle's newest entries sorted by device time, and a summary of all older ones.
 *
 * A module's result is what apply_entry() makes of all entries in that order, so it depends on neither
 * the order of arrival nor repetitions. Before including this file, define WINDOW_SIZE and the types
 * Entry, with a field `time`, and Summary, which starts as zeros.
 */
#ifndef WINDOW_H
#define WINDOW_H

#include <stdbool.h>

#include "pawl.h"

/* Orders by time, and then by every other field. */
static int compare_entries(const Entry *left, const Entry *right);
static void apply_entry(Summary *summary, const Entry *entry);

#define COMPARE_FIELD(field) \
  if (left->field != right->field) return left->field < right->field ? -1 : 1

/* The entries are a ring, so that one which arrives in order changes few bytes of the state. */
#define RING_SIZE (WINDOW_SIZE + 1)

/* The whole state. Unused entries at its end are not stored. */
typedef struct {
  Summary summary;  /* Of the entries that have left the window. */
  int64_t min_time; /* Above the times of those entries. */
  int32_t first_index;
  int32_t count;
  Entry entries[RING_SIZE];
} Window;

#define WINDOW_HEADER_SIZE ((int32_t)__builtin_offsetof(Window, entries))

/* The results of insert_entry() that are no index. */
enum { ENTRY_REPEATED = -1, ENTRY_TOO_OLD = -2 };

static inline Entry *get_entry(Window *window, int index) {
  return &window->entries[(window->first_index + index) % RING_SIZE];
}

static inline void load_window(Window *window) {
  int32_t size = pawl_state_size();
  __builtin_memset(window, 0, WINDOW_HEADER_SIZE);
  if (size <= (int32_t)sizeof *window) pawl_state_read(window, 0, size);
  int64_t stored_count = window->count == WINDOW_SIZE && size == sizeof *window ? RING_SIZE : window->count;
  if (size > 0 && size != WINDOW_HEADER_SIZE + stored_count * (int64_t)sizeof(Entry)) {
    PAWL_ABORT("the state belongs to another module or WINDOW_SIZE; deploy with --reset-state");
  }
}

static inline void write_state(const Window *window, const void *source, int32_t size) {
  int32_t offset = (const char *)source - (const char *)window;
  if (offset + size > pawl_state_size()) pawl_state_resize(offset + size);
  pawl_state_write(offset, source, size);
}

/* Returns the index that `entry` now has. Call save_window() before the callback ends. */
static inline int insert_entry(Window *window, const Entry *entry) {
  int index = window->count;
  while (index > 0 && compare_entries(get_entry(window, index - 1), entry) > 0) index--;
  if (index > 0 && compare_entries(get_entry(window, index - 1), entry) == 0) return ENTRY_REPEATED;
  if (entry->time < window->min_time) return ENTRY_TOO_OLD;
  for (int target = window->count++; target >= index; target--) {
    *get_entry(window, target) = target > index ? *get_entry(window, target - 1) : *entry;
    write_state(window, get_entry(window, target), sizeof *entry);
  }
  return index;
}

/* Returns the summary of all entries before `end_index`. */
static inline Summary summarize_entries(Window *window, int end_index) {
  Summary summary = window->summary;
  for (int index = 0; index < end_index; index++) apply_entry(&summary, get_entry(window, index));
  return summary;
}

/* Moves an entry that exceeds WINDOW_SIZE into the summary, and stores the header. */
static inline void save_window(Window *window) {
  if (window->count > WINDOW_SIZE) {
    apply_entry(&window->summary, get_entry(window, 0));
    window->min_time = (int64_t)get_entry(window, 0)->time + 1;
    window->first_index = (window->first_index + 1) % RING_SIZE;
    window->count--;
  }
  write_state(window, window, WINDOW_HEADER_SIZE);
}

/* Reads the start of a state of an earlier layout. */
static inline void read_old_state(void *destination, int32_t size) {
  __builtin_memset(destination, 0, size);
  pawl_state_read(destination, 0, pawl_state_size() < size ? pawl_state_size() : size);
}

/* Replaces the state with an empty window that continues from `summary`. */
static inline void reset_window(const Summary *summary, int64_t min_time) {
  Window window;
  __builtin_memset(&window, 0, WINDOW_HEADER_SIZE);
  window.summary = *summary;
  window.min_time = min_time;
  pawl_state_resize(0);
  save_window(&window);
}

#endif
