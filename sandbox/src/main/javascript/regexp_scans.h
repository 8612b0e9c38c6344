/*
 * Loops over 8-bit text for libregexp.c, which includes this before lre_exec_backtrack. That function would save a
 * state for each position of a search, and call itself for each character of a repetition.
 */
#ifndef REGEXP_SCANS_H
#define REGEXP_SCANS_H

#include <stdbool.h>

/* A pattern that is not sticky starts with a loop over the positions: a split, "any" and a goto. */
enum { SEARCH_LOOP_SIZE = 11, QUANTIFIER_SIZE = 17 };

static intptr_t lre_exec_backtrack(REExecContext *s, uint8_t **capture, StackInt *stack, int stack_len,
                                   const uint8_t *pc, const uint8_t *cptr, BOOL no_recurse);

/* Returns the size of the instruction at `pc` if it matches one byte of the text, and otherwise 0. */
static inline int get_byte_test_size(const REExecContext *execution, const uint8_t *pc) {
  if (execution->cbuf_type != 0 || execution->ignore_case) return 0;
  return *pc == REOP_char ? 3 : *pc == REOP_range ? 3 + 4 * get_u16(pc + 1) : *pc == REOP_dot;
}

static inline bool test_byte(const uint8_t *pc, uint8_t byte) {
  if (*pc == REOP_char) return byte == get_u16(pc + 1);
  if (*pc == REOP_dot) return !is_line_terminator(byte);
  /* The ranges ascend. */
  for (const uint8_t *range = pc + 3, *end = range + 4 * get_u16(pc + 1); range < end; range += 4) {
    if (byte <= get_u16(range + 2)) return byte >= get_u16(range);
  }
  return false;
}

/* Passes up to `max_count` repetitions of the body at `pc`, if that tests one byte. */
static inline bool try_repeat_byte_test(const REExecContext *execution, const uint8_t *pc, uint32_t max_count,
                                        const uint8_t **cursor, size_t *count) {
  int size = get_byte_test_size(execution, pc);
  if (size == 0 || pc[size] != REOP_match) return false;
  const uint8_t *next = *cursor;
  const uint8_t *end = next + min_uint32(execution->cbuf_end - next, max_count);
  while (next < end && test_byte(pc, *next)) next++;
  *count = next - *cursor;
  *cursor = next;
  return true;
}

/* Like lre_exec_backtrack for a whole pattern, but tries only the positions at which its first test holds. */
static int search_text(REExecContext *execution, uint8_t **captures, StackInt *stack, const uint8_t *pc,
                       const uint8_t *cursor, int flags) {
  if (flags & LRE_FLAG_STICKY) return lre_exec_backtrack(execution, captures, stack, 0, pc, cursor, false);
  const uint8_t *pattern = pc + SEARCH_LOOP_SIZE;
  const uint8_t *first = pattern;
  while (*first == REOP_save_start) first += 2;
  if (*first == REOP_line_start && !execution->multi_line) {
    return lre_exec_backtrack(execution, captures, stack, 0, pattern, cursor, false);
  }
  bool is_required_repetition = *first == REOP_simple_greedy_quant && get_u32(first + 5) > 0;
  if (is_required_repetition) first += QUANTIFIER_SIZE;
  if (get_byte_test_size(execution, first) == 0) {
    return lre_exec_backtrack(execution, captures, stack, 0, pc, cursor, false);
  }
  for (; cursor < execution->cbuf_end; cursor++) {
    if (!test_byte(first, *cursor)) continue;
    int result = lre_exec_backtrack(execution, captures, stack, 0, pattern, cursor, false);
    if (result != 0) return result;
    for (int index = 0; index < 2 * execution->capture_count; index++) captures[index] = NULL;
  }
  return 0;
}

#endif
