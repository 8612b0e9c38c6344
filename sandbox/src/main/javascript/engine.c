/*
 * The guest that runs JavaScript modules: QuickJS, bound to the guest ABI.
 *
 * _initialize starts the runtime and evaluates prelude.js, once per node. load_script then evaluates
 * one script, whose image the callbacks start from. Most values are never freed, because a
 * callback's memory is discarded.
 */
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>

#include "hooks.h"
#include "pawl.h"

/* The source, because the other headers use its static functions. */
#include "quickjs.c"

#include "dates.h"
#include "image_layout.h"
#include "json_checks.h"
#include "json_decoder.h"
#include "json_encoder.h"
#include "number_sort.h"
#include "records.h"
#include "regexps.h"
#include "register_interpreter.h"
#include "translator.h"
#include "utf8_decoder.h"

#define HOST_FUNCTION(name) \
  static JSValue name(JSContext *js, JSValueConst receiver, int count, JSValueConst *arguments)

/* The functions of prelude.js, in the order of its result. */
enum {
  BIND_EXPORTS,
  RUN_TIMER,
  RUN_UPGRADE,
  ENCODE_STATE,
  THROW_IF_REJECTED,
  TRACK_REJECTION,
  DESCRIBE_ERROR,
  ENTRY_COUNT
};

/* The first argument of read. */
enum { SOURCE_INPUT, SOURCE_STATE, SOURCE_CONFIG, SOURCE_KEY };

/* The second argument of read. */
enum { FORM_JSON, FORM_TEXT, FORM_BYTES };

typedef struct {
  const char *data;
  size_t size;
} Bytes;

static const char PRELUDE[] = {
#embed "prelude.js"
    , 0};

static JSValue entries[ENTRY_COUNT];

/* What every message needs is here, because that is cheaper than a call of a function of prelude.js. */
static JSValue bound_on_message;
static JSValue state_object = JS_UNDEFINED;
static bool has_tracked_rejection;
static bool has_read_input;

static _Noreturn void abort_with_error(JSValue error) {
  JSValue text = JS_Call(context, entries[DESCRIBE_ERROR], JS_UNDEFINED, 1, &error);
  size_t size;
  const char *reason = JS_IsException(text) ? NULL : JS_ToCStringLen(context, &size, text);
  if (reason == NULL) PAWL_ABORT("out of memory, or an exception that has no text");
  pawl_abort(reason, size);
}

static JSValue check_result(JSValue result) {
  if (JS_IsException(result)) abort_with_error(JS_GetException(context));
  return result;
}

static void track_rejection(JSContext *js, JSValueConst promise, JSValueConst reason,
                            JS_BOOL is_handled, void *opaque) {
  has_tracked_rejection = true;
  JSValue arguments[] = {promise, reason, JS_NewBool(js, is_handled)};
  JS_FreeValue(js, check_result(JS_Call(js, entries[TRACK_REJECTION], JS_UNDEFINED, 3, arguments)));
}

/* Runs the pending jobs, and traps if `result` is a promise that they do not fulfill. */
static void await_result(JSValue result) {
  check_result(result);
  JSContext *job_context;
  for (int status; (status = JS_ExecutePendingJob(runtime, &job_context)) != 0;) {
    if (status < 0) abort_with_error(JS_GetException(context));
  }
  int state = JS_PromiseState(context, result);
  if (state == JS_PROMISE_REJECTED) abort_with_error(JS_PromiseResult(context, result));
  if (state == JS_PROMISE_PENDING) PAWL_ABORT("the script awaits a promise that never settles");
}

/* Returns a copy, followed by the zero byte that the parsers need. It is json_buffer if that is allowed and fits. */
static char *copy_source(int source, size_t *size, bool allows_buffer) {
  *size = source == SOURCE_INPUT    ? pawl_input_size()
          : source == SOURCE_STATE  ? pawl_state_size()
          : source == SOURCE_CONFIG ? pawl_config_size()
                                    : PAWL_MAX_KEY_SIZE;
  char *data = allows_buffer && *size <= MAX_ENCODED_SIZE ? json_buffer : js_malloc(context, *size + 8);
  if (data == NULL) PAWL_ABORT("out of memory");
  switch (source) {
    case SOURCE_INPUT: pawl_input_read(data, 0, *size); break;
    case SOURCE_STATE: pawl_state_read(data, 0, *size); break;
    case SOURCE_CONFIG: pawl_config_read(data, 0, *size); break;
    default: *size = pawl_key_read(data, *size);
  }
  data[*size] = 0;
  return data;
}

static JSValue decode_source(JSContext *js, int source, int form) {
  static const char *const NAMES[] = {"payload", "state", "configuration", "key"};
  size_t size;
  char *data = copy_source(source, &size, true);
  JSValue value = form == FORM_TEXT    ? decode_text(js, data, size)
                  : form == FORM_BYTES ? JS_NewArrayBufferCopy(js, (uint8_t *)data, size)
                  : size == 0 && source == SOURCE_STATE ? JS_NewObject(js)
                                                        : decode_json(data, size, NAMES[source], source == SOURCE_STATE);
  if (data != json_buffer) js_free(js, data);
  return value;
}

/* read(source, form) */
HOST_FUNCTION(read_source) {
  int source = JS_VALUE_GET_INT(arguments[0]);
  JSValue value = decode_source(js, source, JS_VALUE_GET_INT(arguments[1]));
  if (source != SOURCE_INPUT || has_read_input) return value;
  /* A second reference saves the fuel of freeing the payload when the callback returns. */
  has_read_input = true;
  return JS_DupValue(js, value);
}

HOST_FUNCTION(get_state) {
  if (JS_IsUndefined(state_object)) {
    JSValue value = decode_source(js, SOURCE_STATE, FORM_JSON);
    if (JS_IsException(value)) return value;
    state_object = value;
  }
  return JS_DupValue(js, state_object);
}

HOST_FUNCTION(set_state) {
  if (!JS_IsObject(arguments[0]) || JS_IsFunction(js, arguments[0])) {
    return JS_ThrowTypeError(js, "state must be an object");
  }
  set_value(js, &state_object, JS_DupValue(js, arguments[0]));
  return JS_UNDEFINED;
}

/* Takes a string, or an ArrayBuffer. */
static Bytes get_bytes(JSValueConst value) {
  Bytes bytes;
  bytes.data = JS_IsString(value) ? JS_ToCStringLen(context, &bytes.size, value)
                                  : (char *)JS_GetArrayBuffer(context, &bytes.size, value);
  if (bytes.data == NULL) abort_with_error(JS_GetException(context));
  return bytes;
}

/* Returns an ArrayBuffer of JSON, or undefined if the value needs JSON.stringify. */
HOST_FUNCTION(encode_plain_data) {
  size_t size;
  const char *text = encode_plain_json(arguments[0], &size, false);
  return text == NULL ? JS_UNDEFINED : JS_NewArrayBufferCopy(js, (const uint8_t *)text, size);
}

static void save_state(void) {
  Bytes state;
  state.data = encode_plain_json(state_object, &state.size, true);
  if (state.data == NULL) {
    clear_references();
    /* A toJSON may replace state_object. */
    JSValue value = JS_DupValue(context, state_object);
    state = get_bytes(check_result(JS_Call(context, entries[ENCODE_STATE], JS_UNDEFINED, 1, &value)));
    if (shared_object_count > 0) {
      /* A deeper state is left to JS_ParseJSON, which ignores labels. */
      if (max_stringified_depth > MAX_JSON_DEPTH) PAWL_ABORT("a state with a shared object may have only 64 levels");
      convert_offsets_to_bytes((const uint8_t *)state.data);
    }
  }
  if (shared_object_count > 0) state.data = insert_labels(state.data, &state.size);
  if (state.size == 2 && memcmp(state.data, "{}", 2) == 0) state.size = 0;
  pawl_state_resize(state.size);
  pawl_state_write(0, state.data, state.size);
}

HOST_FUNCTION(emit_output) {
  Bytes payload = get_bytes(arguments[0]);
  pawl_emit(payload.data, payload.size);
  return JS_UNDEFINED;
}

HOST_FUNCTION(send_message) {
  Bytes stream = get_bytes(arguments[0]);
  Bytes key = get_bytes(arguments[1]);
  Bytes payload = get_bytes(arguments[2]);
  pawl_send(stream.data, stream.size, key.data, key.size, payload.data, payload.size);
  return JS_UNDEFINED;
}

HOST_FUNCTION(write_log) {
  Bytes line = get_bytes(arguments[0]);
  pawl_log(line.data, line.size);
  return JS_UNDEFINED;
}

HOST_FUNCTION(set_timer) {
  int32_t id;
  int64_t deadline_millis;
  if (JS_ToInt32(js, &id, arguments[0]) || JS_ToInt64(js, &deadline_millis, arguments[1])) {
    return JS_EXCEPTION;
  }
  pawl_timer_set(id, deadline_millis);
  return JS_UNDEFINED;
}

HOST_FUNCTION(cancel_timer) {
  int32_t id;
  if (JS_ToInt32(js, &id, arguments[0])) return JS_EXCEPTION;
  pawl_timer_cancel(id);
  return JS_UNDEFINED;
}

/* Replaces Math.random, whose own generator is part of the image and would repeat. */
HOST_FUNCTION(draw_random) {
  return JS_NewFloat64(js, (pawl_random_u64() >> 11) * 0x1p-53);
}

/* `data` has the original method and its name. */
static JSValue call_without_locale(JSContext *js, JSValueConst receiver, int count, JSValueConst *arguments,
                                   int locale_index, JSValue *data) {
  for (int index = locale_index; index < count; index++) {
    if (!JS_IsUndefined(arguments[index])) {
      return JS_ThrowRangeError(js, "%s takes no locale or options, since scripts have no Intl",
                                JS_ToCString(js, data[1]));
    }
  }
  return JS_Call(js, data[0], receiver, count, arguments);
}

/* refuseLocale(method, name, localeIndex) returns a method that throws if it gets a locale or options. */
HOST_FUNCTION(refuse_locale) {
  int locale_index = JS_VALUE_GET_INT(arguments[2]);
  return JS_NewCFunctionData(js, call_without_locale, locale_index, locale_index, 2, arguments);
}

static const JSCFunctionListEntry HOST_FUNCTIONS[] = {
    JS_CFUNC_DEF("read", 2, read_source),
    JS_CFUNC_DEF("encodePlainData", 1, encode_plain_data),
    JS_CFUNC_MAGIC_DEF("checkOutputValue", 2, check_json_value, false),
    JS_CFUNC_MAGIC_DEF("checkStateValue", 2, check_json_value, true),
    JS_CFUNC_DEF("getState", 0, get_state),
    JS_CFUNC_DEF("setState", 1, set_state),
    JS_CFUNC_DEF("emit", 1, emit_output),
    JS_CFUNC_DEF("send", 3, send_message),
    JS_CFUNC_DEF("log", 1, write_log),
    JS_CFUNC_DEF("setTimer", 2, set_timer),
    JS_CFUNC_DEF("cancelTimer", 1, cancel_timer),
    JS_CFUNC_DEF("random", 0, draw_random),
    JS_CFUNC_DEF("refuseLocale", 3, refuse_locale),
};

static void *allocate_runtime(JSMallocState *state, size_t size) { return allocate_block(size); }

__attribute__((constructor)) static void start_runtime(void) {
  frozen_atom_count = JS_ATOM_END;
  /* hooks.patch calls allocator.h directly, so this function allocates only the runtime. */
  runtime = JS_NewRuntime2(&(JSMallocFunctions){allocate_runtime}, NULL);
  context = JS_NewContext(runtime);
  create_common_shapes();
  create_match_shape();
  JS_SetHostPromiseRejectionTracker(runtime, track_rejection, NULL);
  JSValue host = JS_NewObject(context);
  JS_SetPropertyFunctionList(context, host, HOST_FUNCTIONS,
                             sizeof(HOST_FUNCTIONS) / sizeof(HOST_FUNCTIONS[0]));
  JSValue prelude = check_result(JS_Eval(context, PRELUDE, sizeof(PRELUDE) - 1, "pawl", 0));
  JSValue functions = check_result(JS_Call(context, prelude, JS_UNDEFINED, 1, &host));
  for (int index = 0; index < ENTRY_COUNT; index++) {
    entries[index] = JS_GetPropertyUint32(context, functions, index);
  }
  watch_protocols();
  finish_engine_image();
}

static int32_t declared_state_version;
static int32_t declared_oldest_state_version;

int32_t state_version(void) { return declared_state_version; }

int32_t oldest_state_version(void) { return declared_oldest_state_version; }

/*
 * Evaluates the input as a module. Bits 0 to 3 of the result are set for the exports onTimer,
 * onUpgrade, stateVersion and oldestStateVersion.
 */
__attribute__((export_name("load_script"))) int32_t load_script(void) {
  size_t size;
  char *text = copy_source(SOURCE_INPUT, &size, false);
  JSValue module = check_result(
      JS_Eval(context, text, size, "script.js", JS_EVAL_TYPE_MODULE | JS_EVAL_FLAG_COMPILE_ONLY));
  js_free(context, text);
  discard_free_blocks();
  JSModuleDef *definition = JS_VALUE_GET_PTR(module);
  await_result(JS_EvalFunction(context, module));
  JSValue exports = check_result(JS_GetModuleNamespace(context, definition));
  JSValue binding = check_result(JS_Call(context, entries[BIND_EXPORTS], JS_UNDEFINED, 1, &exports));
  bound_on_message = JS_GetPropertyStr(context, binding, "boundOnMessage");
  declared_state_version = JS_VALUE_GET_INT(JS_GetPropertyStr(context, binding, "stateVersion"));
  declared_oldest_state_version = JS_VALUE_GET_INT(JS_GetPropertyStr(context, binding, "oldestStateVersion"));
  JSValue flags = JS_GetPropertyStr(context, binding, "flags");
  finish_script_image();
  return JS_VALUE_GET_INT(flags);
}

static void finish_callback(JSValue result) {
  await_result(result);
  if (has_tracked_rejection) check_result(JS_Call(context, entries[THROW_IF_REJECTED], JS_UNDEFINED, 0, NULL));
  if (!JS_IsUndefined(state_object)) save_state();
}

static void run_event(int entry, int32_t argument) {
  JSValue value = JS_NewInt32(context, argument);
  finish_callback(JS_Call(context, entries[entry], JS_UNDEFINED, 1, &value));
}

void on_message(void) { finish_callback(JS_Call(context, bound_on_message, JS_UNDEFINED, 0, NULL)); }

void on_timer(int32_t id) { run_event(RUN_TIMER, id); }

void on_upgrade(int32_t previous_state_version) { run_event(RUN_UPGRADE, previous_state_version); }
