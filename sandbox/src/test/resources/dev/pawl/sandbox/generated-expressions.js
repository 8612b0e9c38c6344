// Generates expressions whose results ECMAScript defines, and evaluates them. It runs in the sandbox and in Node.

const quote = JSON.stringify;
const drawWord = (words) => drawElement(words.split(" "));
const drawResult = (...generators) => drawElement(generators)();
const drawText = (bound, parts) => drawList(bound, () => drawElement(parts)).join("");
const drawPadded = (bound, width = 2) => String(drawInteger(bound)).padStart(width, "0");
const drawSign = () => drawElement(["", "-"]);
const drawBitCount = () => drawElement([drawInteger(200), 32 * drawInteger(5), 31 + 32 * drawInteger(4), 53, 1]);
const drawIndex = () => drawElement([drawInteger(9), -drawInteger(9), drawWord("undefined NaN 1.5 -1.5 -0.5 1e10 -1/0")]);

const drawBigInt = () =>
  drawResult(
    () => `(${drawSign()}(2n ** ${drawBitCount()}n) + ${drawInteger(3) - 1}n)`,
    () => `(${drawSign()}1${drawDigits(50)}n)`,
    () => `(${drawSign()}0x0${drawText(6, ["00000000", "ffffffff", "80000000", "7fffffff", "00000001"])}n)`,
    () => `(${drawSign()}${drawInteger(50)}n)`,
  );

const drawNumber = () =>
  drawResult(
    () => `(${drawSign()}${drawWord("0 0.5 1 1.5 2.5 NaN Infinity 5e-324 1e21 0.49999999999999994 1.7e308")})`,
    () => `(${drawSign()}(Number(2n ** ${drawBitCount()}n)) + ${drawWord("0 0 1 -1 0.5")})`,
    () => `(${drawSign()}${drawInteger(10)}.${drawDigits(19)}e${drawElement([drawInteger(40) - 20, drawInteger(640) - 330])})`,
    () => `(${drawSign()}${drawInteger(4000) / 8})`,
  );

const CHARACTERS = [..."aabbAB1 _-\n$éÉßſKkσςΣİı\u0301\u00a0\u2028\ufeff😀𐐀𐐨", "\ud83d", "\ude00"];
const drawString = () => quote(drawText(9, CHARACTERS));
const drawShortString = () => quote(drawText(3, CHARACTERS));
const drawRope = () => `("a".repeat(${drawWord("600 9000")}) + ${drawShortString()}.repeat(600))`;
const drawNumericString = () => quote(drawText(5, [..."00119.e-+ _n\n", "0x", "0b", "0o", "f", "Infinity", "4294967296"]));
const drawPrimitive = () => drawResult(drawBigInt, drawNumber, drawNumericString, () => drawWord("null undefined true"));

const drawBigIntExpression = () =>
  drawResult(
    () => `${drawBigInt()} ${drawWord("+ - * / % & | ^ < ===")} ${drawBigInt()}`,
    () => `${drawBigInt()} ${drawWord("<< >>")} ${drawSign()}${drawBitCount()}n`,
    () => `${drawBigInt()} ** ${drawInteger(9)}n`,
    () => `((x) => [${drawWord("-x ~x ++x --x x++ x-- !x Number(x)")}, x])(${drawBigInt()})`,
    () => `BigInt.${drawWord("asIntN asUintN")}(${drawBitCount()}, ${drawBigInt()})`,
    () => `${drawPrimitive()} ${drawWord("< <= > >= == !=")} ${drawPrimitive()}`,
    () => `((x) => [x < Number(x), x == Number(x), new Set([x, x + 1n - 1n]).size])(${drawBigInt()})`,
    () => `${drawBigInt()}.toString(${2 + drawInteger(35)})`,
    () => `BigInt(${drawPrimitive()})`,
  );

const drawNumberExpression = () =>
  drawResult(
    () => `${drawNumber()} ${drawWord("+ - * / % & | ^ << >> >>>")} ${drawNumber()}`,
    () => `((x) => [${drawWord("-x ~x ++x --x x++ x-- x+=1 x*=0")}, x])(${drawNumber()})`,
    () => `Math.${drawWord("round floor ceil trunc sign abs fround clz32 imul min max sqrt")}(${drawList(4, drawNumber)})`,
    () => `${drawNumber()}.${drawWord("toFixed toPrecision toExponential")}(${drawElement(["", drawInteger(4), drawInteger(102)])})`,
    () => `${drawWord("Number parseFloat parseInt")}(${drawNumericString()}.slice(0, 20))`,
    () => `parseInt(${drawNumericString()}, ${drawWord("1 2 8 16 32 37")})`,
    () => `(${drawWord("0 -0 1 -1 NaN 1/0 -1/0")}) ** ${drawNumber()}`,
    () => `[...new Set([${drawList(6, drawNumber)}])].sort()`,
  );

const drawDate = () => `new Date(${drawSign()}${drawWord("1 8")}${drawDigits(16)})`;
const drawDateField = () => drawElement([drawInteger(120), -drawInteger(70), drawInteger(3000), drawWord("NaN 1.9 -0.5 0")]);
const DATE_FIELDS = "FullYear Month Date Hours Minutes Seconds Milliseconds";

// ECMAScript leaves a space in place of the T to the engine, but users expect the same time.
function drawTimestamp() {
  const offset = drawElement(["", "Z", `${drawWord("+ -")}${drawPadded(24)}${drawElement([":", ""])}${drawPadded(60)}`]);
  const seconds = drawElement(["", `:${drawPadded(60)}`, `:${drawPadded(60)}.1${drawDigits(13)}`]);
  const date = `${1000 + drawInteger(2000)}-${drawWord("01 02 06 12")}-${drawWord("00 01 13 28 32")}`;
  return `${date}${drawElement(["T", " "])}${drawPadded(24)}:${drawPadded(60)}${seconds}${offset}`;
}

const drawDateExpression = () =>
  drawResult(
    () => `Date.parse("${drawTimestamp()}")`,
    () => `Date.parse(${drawDate()}.toISOString())`,
    () => `Date.parse(new Date(${drawSign()}1${drawDigits(11)}000).${drawWord("toString toUTCString")}())`,
    () => `${drawDate()}.${drawWord("toISOString toJSON toUTCString toDateString getDay")}()`,
    () => `${drawDate()}.get${drawElement(["", "UTC"])}${drawWord(DATE_FIELDS)}()`,
    () => `${drawDate()}.set${drawElement(["", "UTC"])}${drawWord(DATE_FIELDS)}(${drawList(4, drawDateField)})`,
    () => `${drawElement(["Date.UTC", "+new Date"])}(${drawDateField()}, ${drawList(7, drawDateField)})`,
  );

function drawPattern(depth) {
  const drawQuantifier = () => drawElement(["", drawWord("* + ? {2} {0} {0,2} {1,3} {2,}") + drawElement(["", "", "?"])]);
  const leaves = [
    () => drawWord("a b a b . \\1 \\2") + drawQuantifier(),
    () => drawWord("A k ſ σ ß 😀 𐐀 \\w \\W \\d \\S [ab] [^a] [^\\W] [\\Wa] [J-b] [^] \\p{Lu} \\P{Lu} [^\\p{Ll}]") + drawQuantifier(),
    () => drawWord("^ $ \\b \\B"),
  ];
  const groups = [
    () => `(${drawElement(["", "", "?:"])}${drawPattern(depth + 1)})${drawQuantifier()}`,
    () => `(${drawWord("?: ?= ?! ?<= ?<!")}${drawPattern(depth + 1)})`,
  ];
  const drawTerms = () => drawList(4, () => drawResult(...leaves, ...(depth < 2 ? groups : []))).join("");
  return drawInteger(3) === 0 ? `${drawTerms()}|${drawTerms()}` : drawTerms();
}

function drawRegExpExpression() {
  const text = drawResult(drawString, () => quote(drawText(8, [..."ab"])));
  let flags = [..."dgimsuy"].filter(() => drawInteger(3) === 0).join("");
  // V8 wrongly finds empty matches inside a surrogate pair, unless the search is sticky.
  if (flags.endsWith("u") && [...text].length < text.length) flags += "y";
  const pattern = `new RegExp(${quote(drawPattern(0))}, "${flags}")`;
  return drawResult(
    () => `((match) => [match, match?.index, match?.indices])(${pattern}.exec(${text}))`,
    () => `${text}.${drawWord("match split search")}(${pattern})`,
    () => `${text}.replace(${pattern}, ${quote(drawText(3, ["-", "$1", "$2", "$&", "$`", "$'", "$$", "$01", "$10"]))})`,
  );
}

const drawStringExpression = () =>
  drawResult(
    () => `${drawString()}.${drawWord("slice substring substr at charAt codePointAt")}(${drawList(3, drawIndex)})`,
    () => `${drawString()}.${drawWord("indexOf lastIndexOf includes startsWith endsWith split")}(${drawShortString()}, ${drawIndex()})`,
    () => `${drawString()}.${drawWord("toLowerCase toUpperCase trim trimStart trimEnd")}()`,
    () => `${drawString()}.normalize("${drawWord("NFC NFD NFKC NFKD")}")`,
    () => `${drawString()}.${drawWord("padStart padEnd repeat")}(${drawIndex()}, ${drawShortString()})`,
    () => `${drawString()}.${drawWord("replace replaceAll")}(${drawShortString()}, ${quote(drawText(4, [..."$$&`'1a"]))})`,
    () => `${drawWord("encodeURI encodeURIComponent escape Array.from")}(${drawString()})`,
    () => `${drawWord("decodeURI decodeURIComponent unescape")}("${drawText(5, "% a %2f %41 %c3 %a9 %ed %a0 %80 %f0".split(" "))}")`,
    () => `${drawRope()} ${drawWord("< <= == ===")} ${drawRope()}`,
    () => `((text) => [new Set([text, [...text].join("")]).size, Object(text).length, text[700], !text, +text])(${drawRope()})`,
    () => `({ ...${drawString()} })`,
  );

const JSON_TOKENS = [...'[]{},:"\\ \t\f\v\n01.-+e', "1.5", '"a"', '"a":', "null", '"\\u00e9"', '"\\x41"', '"\\v"', "\"\\'\"", "0x1"];

const drawJsonExpression = () =>
  drawResult(
    () => `JSON.parse(${quote(drawText(5, JSON_TOKENS))})`,
    () => `JSON.parse(${quote(`"${drawText(5, [..."\\\\\\u0/bn{}\n\t\u2028", "0041", "d83d", "\ud83d"])}"`)})`,
    () => `JSON.parse(JSON.stringify([${drawNumber()}, ${drawString()}]))`,
    () => `JSON.stringify({ ${drawList(5, () => `${drawNumericString()}: [${drawList(2, drawPrimitive)}]`)} }, null, ${drawWord("0 2 11 '-'")})`,
  );

function drawArrayExpression() {
  const type = drawWord("Int8 Uint8 Uint8Clamped Int16 Uint16 Int32 Uint32 Float32 Float64 BigInt64 BigUint64");
  const drawValue = type.startsWith("Big") ? drawBigInt : drawNumber;
  const values = [drawValue(), ...drawList(6, drawValue)];
  const array = `${drawElement([type, type, ""])}Array.of(${values})`;
  const viewType = type.replace("Clamped", "");
  return drawResult(
    () => `${array}.${drawWord("sort toSorted reverse toReversed join")}()`,
    () => `${array}.${drawWord("slice subarray at copyWithin")}(${drawList(4, drawIndex)})`,
    () => `${array}.${drawWord("indexOf lastIndexOf includes")}(${drawElement(values)}, ${drawList(3, drawIndex)})`,
    // V8 wrongly ignores the end of a fill whose start is undefined.
    () => `${array}.fill(${drawValue()}, ${drawIndex()} ?? 0, ${drawIndex()})`,
    () => `${array}.with(${drawInteger(12) - 6}, ${drawValue()})`,
    () => `((array) => (array.set(array.subarray(${drawIndex()}), ${drawIndex()}), array))(${array})`,
    () => `((array) => [array.${drawWord("splice toSpliced")}(${drawList(5, drawIndex)}), array])([${values}])`,
    () => `new DataView(Uint8Array.of(${drawList(20, () => drawInteger(256))}).buffer).get${viewType}(${drawIndex()}, ${drawInteger(2)})`,
  );
}

function formatResult(value) {
  if (typeof value === "string") return quote(value);
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : `${typeof value} ${value}`;
  return `[${Array.from(value.length === undefined ? Object.entries(value) : value, formatResult)}]`;
}

function evaluateExpression(expression) {
  try {
    return `${expression} gives ${formatResult((0, eval)(`"use strict"; ${expression}`))}`;
  } catch (error) {
    return `${expression} throws ${error.name}`;
  }
}

const GENERATORS = [
  ...[drawBigIntExpression, drawNumberExpression, drawDateExpression, drawRegExpExpression],
  ...[drawStringExpression, drawJsonExpression, drawArrayExpression],
];

// `testCase` is an expression, or the seed of one expression of each kind.
function evaluateCase(testCase) {
  if (isNaN(testCase)) return [evaluateExpression(testCase)];
  randomState = Math.imul(testCase, 0x9e3779b9);
  return GENERATORS.map((generate) => evaluateExpression(generate()));
}

export function onMessage(message, context) {
  evaluateCase(message.text()).forEach(context.emit);
}
