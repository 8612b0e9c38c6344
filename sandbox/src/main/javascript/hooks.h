/* What hooks.patch makes QuickJS call. A try_ function that returns false has changed nothing. */
#ifndef HOOKS_H
#define HOOKS_H

#include <stdbool.h>

#include "allocator.h"
#include "quickjs.h"

/* Flags of interpret_bytecode: continue the current frame at its cur_pc and cur_sp, or throw in it. */
enum { CALL_FLAG_RESUME = 1 << 3, CALL_FLAG_THROW = 1 << 4 };

typedef struct JSObject JSObject;
typedef struct JSString JSString;
struct JSFunctionBytecode;
struct JSShape;
struct JSStackFrame;
struct JSVarRef;

/* There is one of each. */
static JSRuntime *runtime;
static JSContext *context;

/* frozen_atoms.h. Lower atoms have no reference counts. */
static int frozen_atom_count;
static JSAtom find_frozen_string(uint32_t hash, const JSString *string);
static JSAtom find_frozen_ascii(uint32_t hash, const char *text, uint32_t length);

/* objects.h */
INLINE bool try_free_object(JSValue value);
static bool try_keep_shape(struct JSShape *shape);
static bool try_create_closure(struct JSFunctionBytecode *bytecode, struct JSVarRef **variables,
                               struct JSStackFrame *frame, JSValue *result);

/* protocols.h */
INLINE void note_property_change(JSObject *object, JSAtom name);
INLINE void note_prototype_change(JSObject *object);

/* regexps.h */
static bool add_match_fields(JSValueConst match, int index, JSValueConst input, JSValueConst groups);
static bool try_get_regexp_flags(JSValueConst regexp, JSValue *result);

/* records.h */
static bool try_list_fields(JSValueConst record, int kind, JSValue *result);
static bool try_list_names(JSObject *record, JSPropertyEnum **names, uint32_t *count);
static bool try_copy_record(JSValueConst target, JSValueConst source);

/* narrow_strings.h */
static bool are_strings_equal(const JSString *left, const JSString *right);
static bool try_concatenate(JSValueConst first, int count, JSValueConst *others, JSValue *result);
static bool try_locale_compare(JSValueConst left, JSValueConst right, JSValue *result);
static bool try_change_ascii_case(JSValueConst string, bool is_to_lower, JSValue *result);

/* arrays.h */
INLINE bool try_get_element(JSValueConst array, int64_t index, JSValue *result);
INLINE bool try_get_length(JSValueConst array, uint32_t *length);
INLINE bool try_append(JSValueConst array, int64_t index, JSValue element);
static JSValue copy_to_array(int count, JSValueConst *elements);
static bool try_create_species(JSValueConst array, JSValueConst length, JSValue *result);
static bool try_push(JSValueConst array, JSValueConst element, JSValue *result);
static bool try_spread(JSValue *stack_top);

/* number_sort.h */
static bool try_sort_numbers(JSValueConst array, JSValueConst comparator);

/* dates.h */
static bool try_parse_date(JSValueConst text, JSValue *result);
static JSValue format_iso_date(const double *fields);
static bool try_get_time(JSValueConst date, JSValue *result);

/* array_iteration.h */
static void materialize_iterators(JSValue *stack, JSValue *stack_top);

/* decimals.h, json_decoder.h and json_encoder.h */
static bool try_format_number(double value, int fraction_count, int format, JSValue *result);
static bool try_decode_json(char *text, size_t size, JSValue *result);
static bool try_stringify(JSValueConst value, JSValue *result);

/* register_code.h */
static uint32_t get_bytecode_offset(const struct JSFunctionBytecode *bytecode, const uint8_t *pc);
static void free_register_code(struct JSFunctionBytecode *bytecode);

/* translator.h */
static void translate_function(struct JSFunctionBytecode *bytecode, const uint16_t *stack_depths);

/* register_interpreter.h */
INLINE JSValue call_function(JSValueConst function, JSValueConst receiver, JSValueConst new_target, int count,
                             JSValue *arguments, int flags);

#endif
