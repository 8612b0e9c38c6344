// The seeded generator that precedes json-codecs.js and generated-expressions.js.

let randomState;

function drawInteger(bound) {
  randomState = (Math.imul(randomState, 1664525) + 1013904223) | 0;
  return Math.floor(((randomState >>> 0) / 2 ** 32) * bound);
}

const drawElement = (choices) => choices[drawInteger(choices.length)];
const drawList = (bound, create) => Array.from({ length: drawInteger(bound) }, create);
const drawDigits = (bound) => drawList(bound, () => drawInteger(10)).join("");
