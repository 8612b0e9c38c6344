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

#include "allocator.h"
#include "pawl.h"

/* The source, because the JSON codecs use its static functions. */
#include "quickjs.c"

#include "json_decoder.h"
#include "json_encoder.h"

#define HOST_FUNCTION(name) \
  static JSValue name(JSContext *js, JSValueConst receiver, int count, JSValueConst *arguments)

/* The functions of prelude.js, in the order of its result. */
enum {
  BIND_EXPORTS,
  RUN_MESSAGE,
  RUN_TIMER,
  RUN_UPGRADE,
  FINISH_CALLBACK,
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

static JSContext *context;
static JSValue entries[ENTRY_COUNT];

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
  JSValue arguments[] = {promise, reason, JS_NewBool(js, is_handled)};
  JS_FreeValue(js, check_result(JS_Call(js, entries[TRACK_REJECTION], JS_UNDEFINED, 3, arguments)));
}

/* Runs the pending jobs, and traps if `result` is a promise that they do not fulfill. */
static void await_result(JSValue result) {
  check_result(result);
  JSContext *job_context;
  for (int status; (status = JS_ExecutePendingJob(JS_GetRuntime(context), &job_context)) != 0;) {
    if (status < 0) abort_with_error(JS_GetException(context));
  }
  int state = JS_PromiseState(context, result);
  if (state == JS_PROMISE_REJECTED) abort_with_error(JS_PromiseResult(context, result));
  if (state == JS_PROMISE_PENDING) PAWL_ABORT("the script awaits a promise that never settles");
}

/* Returns a copy, followed by the zero byte that the parsers need. */
static char *copy_source(int source, size_t *size) {
  *size = source == SOURCE_INPUT    ? pawl_input_size()
          : source == SOURCE_STATE  ? pawl_state_size()
          : source == SOURCE_CONFIG ? pawl_config_size()
                                    : PAWL_MAX_KEY_SIZE;
  char *data = js_malloc(context, *size + 1);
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

/* read(source, form) */
HOST_FUNCTION(read_source) {
  static const char *const NAMES[] = {"payload", "state", "configuration", "key"};
  int source = JS_VALUE_GET_INT(arguments[0]);
  int form = JS_VALUE_GET_INT(arguments[1]);
  size_t size;
  char *data = copy_source(source, &size);
  JSValue value = form == FORM_TEXT    ? JS_NewStringLen(js, data, size)
                  : form == FORM_BYTES ? JS_NewArrayBufferCopy(js, (uint8_t *)data, size)
                  : size == 0 && source == SOURCE_STATE ? JS_NewObject(js)
                                                        : decode_json(js, data, size, NAMES[source]);
  js_free(js, data);
  return value;
}

/* Takes a string, or an ArrayBuffer. */
static Bytes get_bytes(JSValueConst value) {
  Bytes bytes;
  bytes.data = JS_IsString(value) ? JS_ToCStringLen(context, &bytes.size, value)
                                  : (char *)JS_GetArrayBuffer(context, &bytes.size, value);
  if (bytes.data == NULL) abort_with_error(JS_GetException(context));
  return bytes;
}

HOST_FUNCTION(encode_plain_data) { return encode_plain_json(js, arguments[0]); }

HOST_FUNCTION(write_state) {
  Bytes state = get_bytes(arguments[0]);
  if (state.size == 2 && memcmp(state.data, "{}", 2) == 0) state.size = 0;
  pawl_state_resize(state.size);
  pawl_state_write(0, state.data, state.size);
  return JS_UNDEFINED;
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

static const JSCFunctionListEntry HOST_FUNCTIONS[] = {
    JS_CFUNC_DEF("read", 2, read_source),
    JS_CFUNC_DEF("encodePlainData", 1, encode_plain_data),
    JS_CFUNC_DEF("writeState", 1, write_state),
    JS_CFUNC_DEF("emit", 1, emit_output),
    JS_CFUNC_DEF("send", 3, send_message),
    JS_CFUNC_DEF("log", 1, write_log),
    JS_CFUNC_DEF("setTimer", 2, set_timer),
    JS_CFUNC_DEF("cancelTimer", 1, cancel_timer),
    JS_CFUNC_DEF("random", 0, draw_random),
};

__attribute__((constructor)) static void start_runtime(void) {
  context = JS_NewContext(JS_NewRuntime2(&ALLOCATOR, NULL));
  JS_SetHostPromiseRejectionTracker(JS_GetRuntime(context), track_rejection, NULL);
  JSValue host = JS_NewObject(context);
  JS_SetPropertyFunctionList(context, host, HOST_FUNCTIONS,
                             sizeof(HOST_FUNCTIONS) / sizeof(HOST_FUNCTIONS[0]));
  JSValue prelude = check_result(JS_Eval(context, PRELUDE, sizeof(PRELUDE) - 1, "pawl", 0));
  JSValue functions = check_result(JS_Call(context, prelude, JS_UNDEFINED, 1, &host));
  for (int index = 0; index < ENTRY_COUNT; index++) {
    entries[index] = JS_GetPropertyUint32(context, functions, index);
  }
}

/* Evaluates the input as a module. Bit 0 of the result is set for onTimer, and bit 1 for onUpgrade. */
__attribute__((export_name("load_script"))) int32_t load_script(void) {
  size_t size;
  char *text = copy_source(SOURCE_INPUT, &size);
  JSValue module = check_result(
      JS_Eval(context, text, size, "script.js", JS_EVAL_TYPE_MODULE | JS_EVAL_FLAG_COMPILE_ONLY));
  js_free(context, text);
  JSModuleDef *definition = JS_VALUE_GET_PTR(module);
  await_result(JS_EvalFunction(context, module));
  JSValue exports = check_result(JS_GetModuleNamespace(context, definition));
  JSValue flags = check_result(JS_Call(context, entries[BIND_EXPORTS], JS_UNDEFINED, 1, &exports));
  forget_free_blocks();
  return JS_VALUE_GET_INT(flags);
}

static void run_callback(int entry, int32_t argument) {
  JSValue value = JS_NewInt32(context, argument);
  await_result(JS_Call(context, entries[entry], JS_UNDEFINED, 1, &value));
  check_result(JS_Call(context, entries[FINISH_CALLBACK], JS_UNDEFINED, 0, NULL));
}

void on_message(void) { run_callback(RUN_MESSAGE, 0); }

void on_timer(int32_t id) { run_callback(RUN_TIMER, id); }

void on_upgrade(int32_t previous_version) { run_callback(RUN_UPGRADE, previous_version); }
