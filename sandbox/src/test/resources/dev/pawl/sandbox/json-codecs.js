// Compares the engine's own JSON codecs with QuickJS's, which JSON.stringify and JSON.parse use if they get a second argument.

const NAMES = ["a", "b", "", "0", "7", "07", "4294967294", "4294967295", "__proto__", "toJSON", "length", "é"];
const CHARACTERS = [...'ab /"\\\n\0\x7fé€😀', "\ud800"];
const TOKENS = [...'{}[],:"\\ \t\f\0.-+eE01', "true", "nul", '"a":1,', '"\\u0061":2,', "1e400", "-0"];
const NUMBERS = [-0, NaN, -Infinity, 1e-6, 9e-7, 1e15, 1e21, 2 ** 31, -(2 ** 31), 999999999.9999999, 0.1 + 0.2];

const drawString = () => drawList(5, () => drawElement(CHARACTERS)).join("");

// Each has the names of the one before it, or nearly.
function drawRecords() {
  const names = drawList(5, () => drawElement(["t", "time", "timestamp", "timestamps", "", "a\\b", "a\\b", 'a":1,"b', "é", "7"]));
  const drawMember = (name) => [name, drawElement([1, 1, 0.5, "s", undefined, [], [1, [2]], {}, { t: 1 }, { t: 1, a: 2 }])];
  const unescapedNames = names.map((name) => name.replace("\\b", "\b"));
  const drawNames = () => drawElement([names, names, names, unescapedNames, unescapedNames, names.slice(1), names.slice(0, -1), [...names, "b"], ["a", "b"]]);
  return drawList(6, () => Object.fromEntries(drawNames().map(drawMember)));
}

function drawValue(depth) {
  const drawChild = () => drawValue(depth + 1);
  const leaves = [
    () => drawElement([null, true, false, ...NUMBERS]),
    () => Number(`${drawElement(["", "-"])}0${drawDigits(18)}.${drawDigits(9)}`),
    () => drawInteger(1e9) * 10 ** (drawInteger(60) - 40),
    drawString,
    () => "a".repeat(600) + drawString().repeat(200),
  ];
  const containers = [
    () => drawList(6, drawChild),
    drawRecords,
    () => Object.fromEntries(drawList(4, () => [drawElement(NAMES), drawChild()])),
    () => Object.fromEntries(drawList(50, () => [`k${drawDigits(3)}`, drawInteger(9)])),
    () => drawList(4, () => ({ x: drawChild(), y: undefined, [Symbol()]: 1, [drawString()]: 2 })),
  ];
  const unusual = [
    () => [undefined, () => {}, new Date(0), new Number(1)],
    () => Object.assign([1], { length: 3 }),
    () => Object.defineProperties({ a: 1 }, { b: { value: 2 }, c: { get: () => 3, enumerable: drawInteger(2) > 0 } }),
    () => Object.create(drawElement([null, { a: 1 }, { toJSON: () => 5 }])),
    () => new Proxy([1], {}),
    () => Object.freeze({ a: Object.freeze([1]) }),
    () => ((object) => delete object.a && object)({ a: 1, b: 2 }),
    () => drawList(90, () => 0).reduce((inner) => [inner], []),
  ];
  return drawElement(depth > 2 ? leaves : drawElement([leaves, containers, containers, containers, unusual]))();
}

// Emits one value through each encoder, and then variants of its text, most of them invalid.
export function onTimer(seed, context) {
  const emitText = (text) =>
    context.emit(Uint8Array.from(unescape(encodeURI(text.toWellFormed())), (byte) => byte.charCodeAt(0)));
  randomState = Math.imul(seed, 0x9e3779b9);
  const value = drawValue(0);
  const text = JSON.stringify(value, null);
  if (JSON.stringify(value) !== text) throw new Error(`JSON.stringify differs from ${text}`);
  context.emit(value);
  emitText(text);
  if (text.length > 500) return;
  emitText(JSON.stringify(value, null, "\t \r"));
  for (let count = 0; count < 4; count++) {
    const index = drawInteger(text.length + 1);
    emitText(text.slice(0, index) + drawElement(TOKENS) + text.slice(index + drawInteger(2)));
  }
  emitText(text.replaceAll("{", '{"a":[],"b":0,'));
  emitText(text.replaceAll('"b"', '"t"'));
  emitText(text.slice(0, drawInteger(text.length)));
}

// Also changes every object, which must not affect another that shares its shape.
function describeValue(value) {
  if (typeof value !== "object" || value === null) return typeof value + (Object.is(value, -0) ? "-0" : value);
  const members = Object.entries(value).map(([name, member]) => `${name}=${describeValue(member)}`);
  value.added = 1;
  delete value.x;
  return `${Array.isArray(value)}(${members};${Object.keys(value).map((name) => name in value)})`;
}

function describeResult(parse) {
  try {
    return describeValue(parse());
  } catch (error) {
    return String(error);
  }
}

export function onMessage(message) {
  const actual = describeResult(message.json);
  const expected = describeResult(() => JSON.parse(message.text(), null));
  if (describeResult(() => JSON.parse(message.text())) !== expected) throw new Error(`JSON.parse differs on ${message.text()}`);
  if (actual !== expected) throw new Error(`${message.text()} gives ${actual}, expected ${expected}`);
}
