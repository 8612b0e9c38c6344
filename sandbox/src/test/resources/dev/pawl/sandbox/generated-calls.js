// Uses the operators and built-in functions that have fast paths, with usual and unusual values. Follows traced-values.js.

const OPERATORS = ["+", "-", "*", "*", "/", "%", "**", "&", "|", "^", "<<", ">>", ">>>", "<", "<=", ">", ">=", "===", "!=="];

// Each of PROTOCOL_CHANGES affects one of these.
const PROTOCOL_USES = [
  "const [a] = [5, 6]; note(a);",
  "note([...[5, 6]]);",
  "note([5].map((x) => x) instanceof Subarray);",
  "const a = [1, 2, 3]; a.push(4); a.push(5); a.push(6); note(a);",
  "note(new Date(5) - 1);",
  "note(/a/.flags);",
  "note(JSON.stringify([{}, {}]));",
];

const drawDigit = (bound) => String(drawInteger(bound));
const drawPair = (bound) => drawDigit(bound).padStart(2, "0");

function drawDateText() {
  const year = drawElement([drawPair(100) + drawPair(100), `20${drawPair(100)}`, `${drawPair(25)}00`]);
  const millis = drawElement(["", `.${drawPair(100)}${drawDigit(10)}`]);
  const text = `${year}-${drawPair(14)}-${drawPair(33)}T${drawPair(26)}:${drawPair(62)}:${drawPair(62)}${millis}Z`;
  const index = drawInteger(3 * text.length);
  return index < text.length ? text.slice(0, index) + drawElement([..."/:0 -é€"]) + text.slice(index + 1) : text;
}

function drawRegExp() {
  const drawAtom = () => drawElement(["a", "b", "A", " ", "é", "€", ".", "\\d", "\\w", "\\S", "[^a]", "[b-é]", "(a)", "(?:ab)", "(a|b1)", "(?<=a)b", "(?<!\\w+)1"]);
  const drawTerm = () => drawAtom() + drawElement(["", "", "", "+", "*", "?", "{2}", "{1,2}", "{0}", "+?"]);
  const drawGroup = () => drawElement([drawTerm, drawTerm, () => `(${drawTerm()})`, () => `${drawTerm()}|`])();
  const pattern = drawElement(["", "", "^", "(^)"]) + drawGroup() + drawList(3, drawGroup).join("") + drawElement(["", "", "$"]);
  return `/${pattern}/${drawElement(["", "", "g", "g", "m", "gi", "y", "su", "dg"])}`;
}

const drawText = () => JSON.stringify(drawList(14, () => drawElement([..."aaabb1 AZz@[`{\né", drawElement([..."b€"])])).join(""));

function drawCall() {
  const object = `(${drawElement(OBJECTS)})`;
  const array = drawElement(drawInteger(3) > 0 ? ARRAYS : ARRAYS.slice(0, 4));
  const change = drawElement(["0", "0", "a.pop()", "a.length = 0", "a.length < 9 && a.push(x)", "delete a[1]", "Object.freeze(a)", drawElement(PROTOCOL_CHANGES)]);
  const numbers = drawList(drawElement([6, 40]), () => drawElement([drawInteger(9) - 4, drawInteger(99) / 4, "-0", "0", "Infinity"]));
  const comparator = drawElement(["a - b", "b - a", "a - b", "a - a", "{ a - b; return b; }", "(a - b) * -1", "a > b"]);
  const use = (source, expression) => `const a = ${source}; note(${expression}); note(a);`;
  return drawElement([
    () => use(array, `a.${drawElement(["map", "filter", "forEach", "some", "reduce", "reduceRight", "flatMap"])}((x) => (${change}, note(x)))`),
    () => use(array, `a.${drawElement(["slice", "splice", "concat", "push", "push", "unshift"])}(${drawList(3, drawValue)})`),
    () => use(array, drawElement(["[...a]", "[0, ...a, , ...a]", "Math.max(...a)", "Array.from(a)", "[...new Set(a)]", "Object.entries(a)", "JSON.stringify(a)"])),
    () => `const a = ${array}; for (const x of a) { note(x); ${change}; ${drawElement(["", "", "break;", "return;", "null.a;"])} }`,
    () => use(array, `(([x, y = (${change}), z]) => [x, y, z])(a)`),
    () => use(drawElement([array, `[${numbers}]`, `[${numbers}]`, `[${numbers}, ${drawValue()}, 1]`]), `a.sort((a, b) => ${comparator})`),
    () => use(`[${drawValue()}, ${drawValue()}]`, "new Map([[a[0], 1], [a[1], 2]]).get(a[0])"),
    () => use(`new Date(${drawInteger(1e6)})`, `[a - ${drawValue()}, a < 500000, a + 1, +a]`),
    () => `const a = new Date("${drawDateText()}"); note(a.getTime()); note(a.toISOString());`,
    () => `note(new Date(${(drawInteger(2e9) - 1e9) * drawElement([1, 70_001, 260_003])}).toISOString());`,
    () => `note([(${drawInteger(41) - 20}) ** ${drawInteger(36) - 2}, ${drawElement([46340, 46341, 1290, 1291])} ** ${drawInteger(4)}]);`,
    () => use(`JSON.parse('{"${drawElement(["map", "drawCall", "fresh", "é", "7"])}":1}')`, "[a.map, a.drawCall, a.fresh, a.é, a[7], a['fre' + 'sh'], a['m' + 'ap']]"),
    () => `note([${Array.from({ length: 20 }, () => `(${drawElement(NUMBERS)}) ${drawElement(OPERATORS)} (${drawElement(NUMBERS)})`)}]);`,
    () => `let a = ${drawValue()}; note(a ${drawElement(OPERATORS)} ${drawValue()}); note(-a); a++; note(a); a--; note(~a);`,
    () => `${drawElement(["", '"use strict";'])} const a = ${object}; a.${drawElement(["a", "b"])} ${drawElement(["=", "+="])} 2; note(a);`,
    () => `note(track({ method() { ${drawElement(["", "null.a"])} } }).method(track([]), track(() => {})));`,
    () => `note(/a\\1(.)b/.exec("a1 a" + ${drawText()}));`,
    () => use(drawRegExp(), `[a.exec(${drawText()}), a.exec(${drawText()}), ${drawText()}.replace(a, "<$1$&>"), ${drawText()}.split(a)]`),
    () => use(drawRegExp(), `[a.exec(${drawText()}), ${drawText()}.match(a), a.flags]`),
    () => use(`defineProperty(${drawRegExp()}, "global", { value: 1 })`, "a.flags"),
    () => use(drawText(), `[a.toLowerCase(), a.toUpperCase(), a.localeCompare(${drawText()}), a.localeCompare(a + "a"), [a + "a"].includes(a + "b")]`),
    () => use(`"a".repeat(${490 + drawInteger(30)})`, `a.concat(-2147483648, ${drawText()}, 7, ${drawValue()}).slice(485)`),
    () => use(object, "[Object.keys(a), Object.values(a), Object.entries(a), Reflect.ownKeys(a), Object.getOwnPropertySymbols(a)]"),
    () => use(object, `[{ ...a }, { ...a, c: 1 }, { c: 1, ...a }, { __proto__: null, ...a }, Object.assign({ ...a }, { d: 1 })]`),
    () => `const a = ${object}; const b = { ...a }; delete b.a; for (const name in a) { note(name); a.c = delete a.b; } note([a, b]);`,
    () => (drawInteger(3) === 0 ? `${drawElement(PROTOCOL_CHANGES)};` : ""),
  ])();
}

export function onMessage(message, context) {
  randomState = Math.imul(message.json(), 0x9e3779b9);
  const calls = Array.from({ length: 12 }, drawCall);
  const change = PROTOCOL_CHANGES[message.json() % (2 * PROTOCOL_CHANGES.length)];
  calls.push(`for (const x of [1, 2]) { ${change}; break; }`, ...PROTOCOL_USES);
  runTraced(calls.map((call) => `try { (() => { ${call} })(); } catch (error) { note(error); }`).join("\n"), context);
}
