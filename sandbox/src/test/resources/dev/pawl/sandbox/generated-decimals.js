// Converts between doubles and decimals, above all near the values where rounding changes.

const bits = new BigUint64Array(1);
const doubles = new Float64Array(bits.buffer);

function addUnits(value, unitCount) {
  doubles[0] = value;
  bits[0] += BigInt(unitCount);
  return doubles[0];
}

const drawFraction = () => (drawInteger(2 ** 26) * 2 ** 26 + drawInteger(2 ** 26)) / 2 ** 52;

function drawDouble() {
  const magnitude = drawElement([
    () => (1 + drawFraction()) * 2 ** (drawInteger(90) - 30),
    () => (1 + drawFraction()) * 2 ** (drawInteger(2098) - 1074),
    () => drawInteger(2 ** drawInteger(31)) / 2 ** drawInteger(30),
    () => Number(`0${drawDigits(11)}.${drawDigits(9)}`),
    () => 2 ** (drawInteger(90) - 30),
    () => Number(`1e${drawInteger(32) - 9}`),
  ])();
  return drawElement([1, -1]) * addUnits(magnitude, drawElement([0, 0, 0, 1, -1, 2, -5]));
}

// Is at or next to the middle between two doubles.
function drawTie() {
  const fractionCount = 1 + drawInteger(3);
  const odd = 2n * BigInt((1 + drawFraction()) * 2 ** 52) + 1n;
  const digits = String(odd * 5n ** BigInt(fractionCount) + BigInt(drawInteger(3) - 1));
  return `${digits.slice(0, -fractionCount)}.${digits.slice(-fractionCount)}`;
}

function describeParsed(text) {
  doubles[0] = JSON.parse(text);
  return `${text}=${bits[0].toString(16)}`;
}

export function onMessage(message, context) {
  randomState = Math.imul(message.json(), 0x9e3779b9);
  const values = Array.from({ length: 20 }, drawDouble).filter(Number.isFinite);
  context.emit(values);
  context.emit(values.map((value) => `${value} ${value.toFixed(drawInteger(drawElement([4, 25])))}`));
  const texts = values.map((value) => value.toPrecision(1 + drawInteger(21)));
  texts.push(drawTie(), `${1 + drawInteger(9)}${drawDigits(22)}`, `-0.${drawDigits(26)}1`);
  context.emit(texts.map(describeParsed));
}
