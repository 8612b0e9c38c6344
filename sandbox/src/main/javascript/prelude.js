// The objects that scripts see, built on the functions of engine.c. pawl.d.ts documents them.
(function (host) {
  "use strict";
  const { read, encodePlainData, getState, setState, emit, send, log, setTimer, cancelTimer } = host;
  const { checkOutputValue, checkStateValue } = host;
  const { stringify } = JSON;
  const [INPUT, CONFIG, KEY] = [0, 2, 3];
  const [AS_JSON, AS_TEXT, AS_BYTES] = [0, 1, 2];

  let onMessage, onTimer, onUpgrade;
  let unhandledReasonsByPromise;

  function createPayload(source) {
    return {
      json: read.bind(null, source, AS_JSON),
      text: read.bind(null, source, AS_TEXT),
      bytes: () => new Uint8Array(read(source, AS_BYTES)),
    };
  }

  function encodeJson(value, checkValue) {
    return stringify(value, checkValue) ?? throwError(`a value of type ${typeof value} has no JSON form`);
  }

  function throwError(text) {
    throw new TypeError(text);
  }

  // A subclass such as Buffer overrides slice to return a view, so the constructor makes the copy.
  function encodePayload(value) {
    if (value instanceof Uint8Array) return new Uint8Array(value).buffer;
    return encodePlainData(value) ?? encodeJson(value, checkOutputValue);
  }

  function checkTimerId(id) {
    return id === (id | 0) ? id : throwError(`timer id ${String(id)} is not a 32-bit integer`);
  }

  function checkString(value, name) {
    return typeof value === "string" ? value : throwError(`${name} has type ${typeof value}, not string`);
  }

  function formatValue(value) {
    if (typeof value !== "object" || value instanceof Error) return String(value);
    try {
      return stringify(value);
    } catch {
      return String(value);
    }
  }

  const message = {
    ...createPayload(INPUT),
    get key() {
      return read(KEY, AS_TEXT);
    },
  };

  const context = {
    get key() {
      return read(KEY, AS_TEXT);
    },
    emit(value) {
      emit(encodePayload(value));
    },
    send(stream, key, value) {
      send(checkString(stream, "stream"), checkString(key, "key"), encodePayload(value));
    },
    setTimer(id, deadline) {
      const deadlineMillis = typeof deadline === "number" || deadline instanceof Date ? +deadline : NaN;
      if (!(Math.abs(deadlineMillis) <= Number.MAX_SAFE_INTEGER)) {
        throwError(`deadline ${String(deadline)} is not a time; pass a Date, or milliseconds as a number`);
      }
      setTimer(checkTimerId(id), deadlineMillis);
    },
    cancelTimer(id) {
      cancelTimer(checkTimerId(id));
    },
  };
  Object.defineProperty(context, "state", { enumerable: true, get: getState, set: setState });
  // So that a misspelled assignment throws.
  Object.freeze(message);
  Object.freeze(context);

  const writeLog = (...values) => log(values.map(formatValue).join(" "));
  globalThis.console = { debug: writeLog, error: writeLog, info: writeLog, log: writeLog, warn: writeLog };
  globalThis.pawl = { config: createPayload(CONFIG) };
  Math.random = host.random;

  // QuickJS would ignore the locale and the options, and so give another time zone, format or order.
  for (const { prototype } of [Array, Date, Number, Object, Object.getPrototypeOf(Uint8Array), String]) {
    for (const name of Object.getOwnPropertyNames(prototype)) {
      if (!name.startsWith("toLocale") && name !== "localeCompare") continue;
      const method = host.refuseLocale(prototype[name], name, prototype[name].length);
      prototype[name] = Object.defineProperty(method, "name", { value: name });
    }
  }

  // QuickJS creates a built-in function on first use, which each callback would repeat.
  const types = [Array, Date, Function, Map, Number, Object, RegExp, Set, String];
  const iterators = [[], "", new Map(), new Set()].map((iterable) => iterable[Symbol.iterator]());
  iterators.push("".matchAll(/a/g), Object.getPrototypeOf((function* () {})()), Object.getPrototypeOf(iterators[0]));
  const prototypes = [...types.map((type) => type.prototype), ...iterators.map(Object.getPrototypeOf)];
  for (const object of [JSON, Math, ...types, ...prototypes]) {
    Object.getOwnPropertyDescriptors(object);
  }

  function bindExports(exports) {
    throwIfRejected();
    ({ onMessage, onTimer, onUpgrade } = exports);
    if (typeof onMessage !== "function") throwError("the script must export a function named onMessage");
    for (const name of ["onTimer", "onUpgrade"]) {
      if (name in exports && typeof exports[name] !== "function") throwError(`export ${name} is not a function`);
    }
    for (const name of ["stateVersion", "oldestStateVersion"]) {
      if (name in exports && exports[name] !== (exports[name] | 0)) throwError(`export ${name} is not a 32-bit integer`);
    }
    return {
      boundOnMessage: onMessage.bind(undefined, message, context),
      flags:
        (onTimer ? 1 : 0) |
        (onUpgrade ? 2 : 0) |
        ("stateVersion" in exports ? 4 : 0) |
        ("oldestStateVersion" in exports ? 8 : 0),
      stateVersion: exports.stateVersion | 0,
      oldestStateVersion: exports.oldestStateVersion | 0,
    };
  }

  function trackRejection(promise, reason, isHandled) {
    unhandledReasonsByPromise ??= new Map();
    if (isHandled) unhandledReasonsByPromise.delete(promise);
    else unhandledReasonsByPromise.set(promise, reason);
  }

  function throwIfRejected() {
    if (unhandledReasonsByPromise?.size) throw unhandledReasonsByPromise.values().next().value;
  }

  function describeError(error) {
    const frames = typeof error?.stack === "string" ? error.stack.split("\n") : [];
    const scriptFrames = frames.filter((frame) => frame.includes("script.js")).slice(0, 16);
    return [formatValue(error), ...scriptFrames.map((frame) => frame.trim())].join("; ");
  }

  return [
    bindExports,
    (id) => onTimer(id, context),
    (previousStateVersion) => onUpgrade(previousStateVersion, context),
    (state) => encodeJson(state, checkStateValue),
    throwIfRejected,
    trackRejection,
    describeError,
  ];
});
