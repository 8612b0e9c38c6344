// Values that record what is done to them, for generated-programs.js and generated-calls.js. Their traces must be
// the same on every engine.

// Built-in methods are avoided from here on, or saved first, since a test may replace them.
const { defineProperty, getOwnPropertyDescriptor, getPrototypeOf, setPrototypeOf } = Object;
const { ownKeys } = Reflect;
const ArrayIteratorPrototype = getPrototypeOf([].values());
const trackedObjects = new Set();
let trace = "";

function describe(value, depth = 0) {
  if (typeof value === "function") return `function ${value.name}/${value.length}`;
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : typeof value + String(value).slice(0, 90);
  if (value instanceof Error) return `${value} ${value.stack}`;
  if (depth > 2) return "...";
  const names = ownKeys(value);
  let text = Array.isArray(value) ? "[" : "{";
  for (let index = 0; index < names.length && index < 50; index++) {
    const property = getOwnPropertyDescriptor(value, names[index]);
    text += `${String(names[index])}${property.writable ? "=" : ":"}${describe(property.value, depth + 1)},`;
  }
  return text + (getPrototypeOf(value) === Array.prototype ? "]" : getPrototypeOf(value) === null ? ")" : "}");
}

function note(value) {
  if (trace.length < 20_000) trace += describe(value) + "\n";
  return value;
}

// A missing release shows as an object that is still alive at the end.
function track(object) {
  trackedObjects.add(new WeakRef(object));
  return object;
}

function createProxy(target) {
  const trap = (name) => (target, key, ...rest) => (note(`${name} ${String(key)}`), Reflect[name](target, key, ...rest));
  return new Proxy(target, { get: trap("get"), has: trap("has"), set: trap("set"), deleteProperty: trap("deleteProperty") });
}

class Subarray extends Array {}

const NUMBERS = ["0", "-0", "1", "2", "3", "-1", "7", "31", "32", "46341", "2147483647", "-2147483648", "4294967296", "0.5", "-2.25", "1e300", "NaN", "Infinity"];
const PRIMITIVES = [...NUMBERS, "null", "undefined", "true", "false", '""', '"a"', '"1"', '"length"', '"é€"', "5n"];
const ARRAYS = [
  "[]",
  "[3, 1.5, -0, 0, 2]",
  "track([track({ a: 1 }), [2, [3]], `s${trace.length}`])",
  "[[1, 2], [3, 4], [5]]",
  "[1, , 3]",
  "Object.assign([1, 2], { length: 4 })",
  "Object.assign([2, 1], { a: 5, constructor: Subarray })",
  "Object.freeze([2, 1])",
  "Object.preventExtensions([2, 1])",
  "defineProperty([2, 1], 'length', { writable: false })",
  "defineProperty([1, 2], 1, { get: () => note('element') })",
  "setPrototypeOf([1, , 2], [7, 8, 9, 10])",
  "Subarray.of(2, 1)",
  "createProxy([2, 1])",
  "Uint8Array.of(2, 1)",
  "new Map([[1, 2], ['a', {}]])",
  "(function* () { try { yield 1; yield [2]; } finally { note('closed'); } })()",
];
const OBJECTS = [
  "{ a: 1, b: [2, 3] }",
  "track({ a: { a: 0.5 }, b: `s${trace.length}` })",
  "{ get a() { return note('get a'); }, set a(value) { note(value); } }",
  "Object.freeze({ a: 1 })",
  "{ b: 1, 4294967294: 2, a: 3 }",
  "{ b: 1, 7: 2 }",
  "{ a: 1, [Symbol.match]: 2 }",
  "defineProperty({ a: 1 }, 'b', { value: 2 })",
  "((object) => (delete object.c, object))({ a: 1, c: 2, b: 3 })",
  "Object.assign(Object.create(null), { a: 1 })",
  "Object.create({ a: 4, set b(value) { note(value); } })",
  "Object.create(createProxy({ a: 1 }))",
  "createProxy({ a: 1 })",
  "{ valueOf: () => note(3) }",
  "{ valueOf() { throw new Error('valueOf'); } }",
  "new Date(1e12)",
  "Object.assign(new Date(5), { valueOf: () => note(6) })",
  "new String('ab')",
  "'r'.repeat(9000) + 's'.repeat(600)",
  "Symbol.iterator",
];

// Each changes something that a fast path relies on.
const PROTOCOL_CHANGES = [
  "ArrayIteratorPrototype.return = function () { note(this.next()); return {}; }",
  "getPrototypeOf(ArrayIteratorPrototype).return = () => note({})",
  "Object.prototype.return = () => note(1)",
  "setPrototypeOf(ArrayIteratorPrototype, { return: () => note({}) })",
  "ArrayIteratorPrototype.next = () => note({ done: true })",
  "delete ArrayIteratorPrototype.next",
  "Array.prototype[Symbol.iterator] = Array.prototype.keys",
  "Reflect.set({}, Symbol.iterator, Array.prototype.entries, Array.prototype)",
  "Array.prototype.constructor = Subarray",
  "defineProperty(Array, Symbol.species, { value: Subarray })",
  "Array.prototype[1] = 'inherited'",
  "defineProperty(Object.prototype, 5, { get: () => 5, set(value) { note('set 5'); } })",
  "setPrototypeOf(Array.prototype, { set 3(value) { note('set 3'); }, set 5(value) { note('set 5'); } })",
  "Date.prototype.valueOf = () => note(8)",
  "defineProperty(Date.prototype, Symbol.toPrimitive, { value: note })",
  "defineProperty(RegExp.prototype, 'sticky', { value: true })",
  "Object.prototype.toJSON = () => note(9)",
];

const drawValue = () => `(${drawElement(drawElement([NUMBERS, PRIMITIVES, ARRAYS, OBJECTS]))})`;

Object.assign(globalThis, { ArrayIteratorPrototype, Subarray, createProxy, defineProperty, getPrototypeOf, note, setPrototypeOf, track });
defineProperty(globalThis, "trace", { get: () => trace });

// Emits the source of a function's body, and then what running it did.
function runTraced(source, context) {
  context.emit(source);
  const run = new Function("p", "q", source);
  // Converting an array that contains itself would overflow the stack.
  Array.prototype.toString = function () {
    return String(this.length);
  };
  try {
    note(run([4, 5, 6], track({ a: 2 })));
  } catch (error) {
    note(error);
  }
  trackedObjects.forEach((reference) => (trace += reference.deref() ? "alive " : "freed "));
  context.emit(trace);
}
